//! Splits delimited text into records and fields.

use std::borrow::Cow;

use csv::{ByteRecord, Reader, ReaderBuilder, Terminator};

use super::line::Line;

/// What PostgreSQL and MySQL write for NULL, among backslashes.
const ESCAPED_NULL: &str = r"\N";
const AMBIGUOUS: &str = "a field begins with a quote or has a backslash, which programs write \
    differently between tabs. Give --escapes backslashes for PostgreSQL or MySQL, quotes for a \
    spreadsheet, or none for SQLite";

/// How a field holds a delimiter or a line's end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Escapes {
    Quotes,
    Backslashes,
    None,
}

#[derive(Debug)]
pub struct Dialect {
    pub delimiter: u8,
    /// Where it is unknown, a field is taken only if all kinds would read it alike.
    pub escapes: Option<Escapes>,
    pub null: String,
    /// Otherwise a CR ends a line, as an LF does.
    is_cr_text: bool,
}

pub struct Cell<'a> {
    pub text: Cow<'a, str>,
    pub is_quoted: bool,
    pub is_null: bool,
}

pub struct Records<'a> {
    bytes: &'a [u8],
    dialect: &'a Dialect,
    reader: Reader<&'a [u8]>,
    record: ByteRecord,
}

impl Dialect {
    /// `head` is the start of the input.
    pub fn new(head: &[u8], delimiter: u8, escapes: Option<Escapes>, null: Option<String>) -> Self {
        let usual_null = if escapes == Some(Escapes::Backslashes) { ESCAPED_NULL } else { "" };
        // MySQL and SQLite write a value's CR as it is.
        let is_cr_text = escapes != Some(Escapes::Quotes)
            && head.iter().find(|byte| b"\r\n".contains(byte)) == Some(&b'\n');
        Self { delimiter, escapes, null: null.unwrap_or(usual_null.into()), is_cr_text }
    }

    fn cell<'a>(&self, field: &'a str, is_quoted: bool) -> Result<Cell<'a>, String> {
        // PostgreSQL quotes text that looks like its NULL.
        let is_null = field == self.null && (!is_quoted || field.is_empty());
        let has_backslash = !is_null && field.contains('\\');
        let text = match self.escapes {
            None if has_backslash || field.starts_with('"') => return Err(AMBIGUOUS.into()),
            None if field.contains('\r') => {
                return Err(
                    "it has a CR, and the header ends with a bare LF; to keep that as text, \
                            give --escapes"
                        .into(),
                );
            }
            Some(Escapes::Backslashes) if has_backslash => unescape(field)?.into(),
            _ => field.into(),
        };
        Ok(Cell { text, is_quoted, is_null })
    }
}

impl<'a> Records<'a> {
    pub fn new(bytes: &'a [u8], dialect: &'a Dialect) -> Self {
        let reader = ReaderBuilder::new()
            .delimiter(dialect.delimiter)
            .terminator(if dialect.is_cr_text { Terminator::Any(b'\n') } else { Terminator::CRLF })
            .quoting(dialect.escapes == Some(Escapes::Quotes))
            .has_headers(false)
            .flexible(true)
            .from_reader(bytes);
        Self { bytes, dialect, reader, record: ByteRecord::new() }
    }

    /// Where the next record begins, and its text.
    pub fn next(&mut self) -> Option<(usize, &'a [u8])> {
        let from = self.reader.position().byte() as usize;
        let read = self.reader.read_byte_record(&mut self.record);
        read.expect("any bytes in memory can be read as records").then(|| {
            let text = &self.bytes[from..self.reader.position().byte() as usize];
            let ends: &[u8] = if self.dialect.is_cr_text { b"\n" } else { b"\r\n" };
            let blank = text.iter().take_while(|byte| ends.contains(byte)).count();
            (from + blank, &text[blank..])
        })
    }

    /// Those of the last record, whose `text` this is.
    pub fn cells(&self, text: &[u8]) -> Result<Vec<Cell<'_>>, String> {
        if self.dialect.escapes == Some(Escapes::Backslashes)
            && !matches!(text, [.., b'\n' | b'\r'])
        {
            Line::decode(text)?;
            return Err("the line has no end, so the export is cut short".into());
        }
        let (mut rest, mut cells) = (text, Vec::with_capacity(self.record.len()));
        for field in &self.record {
            let is_quoted =
                self.dialect.escapes == Some(Escapes::Quotes) && rest.starts_with(b"\"");
            let after = match is_quoted {
                true => self
                    .after_quoted(rest, field)
                    .ok_or("a quoted field is not closed, or has a quote that is not doubled")?,
                false => rest.get(field.len()..).unwrap_or_default(),
            };
            rest = after.get(1..).unwrap_or_default();
            cells.push(self.dialect.cell(Line::decode(field)?, is_quoted)?);
        }
        Line::decode(text).map(|_| cells)
    }

    /// The `csv` crate accepts any quotes, so a stray one would join the lines after it to its field.
    fn after_quoted<'t>(&self, text: &'t [u8], field: &[u8]) -> Option<&'t [u8]> {
        let mut after = text.strip_prefix(b"\"")?;
        for piece in field.split_inclusive(|&byte| byte == b'"') {
            after = after.strip_prefix(piece)?;
            if piece.ends_with(b"\"") {
                after = after.strip_prefix(b"\"")?;
            }
        }
        let ends = [self.dialect.delimiter, b'\r', b'\n'];
        after.strip_prefix(b"\"").filter(|it| it.first().is_none_or(|byte| ends.contains(byte)))
    }
}

/// Takes what PostgreSQL's `COPY` and `mysql --batch` write.
fn unescape(field: &str) -> Result<String, String> {
    let (mut letters, mut text) = (field.chars(), String::with_capacity(field.len()));
    while let Some(letter) = letters.next() {
        if letter != '\\' {
            text.push(letter);
            continue;
        }
        text.push(match letters.next() {
            Some('\\') => '\\',
            Some('0') => '\0',
            Some('b') => '\x08',
            Some('f') => '\x0c',
            Some('n') => '\n',
            Some('r') => '\r',
            Some('t') => '\t',
            Some('v') => '\x0b',
            Some(other) => return Err(format!("a field has the unknown escape \\{other}")),
            None => return Err(r"a field ends with a lone backslash; write \\, \t or \n".into()),
        });
    }
    Ok(text)
}
