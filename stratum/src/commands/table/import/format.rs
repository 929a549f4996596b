//! The forms that the input may have, and the options that choose one.

use std::path::Path;

use anyhow::{anyhow, ensure};

use super::delimited::Delimited;
use super::layout::{Layout, Type};
use super::line::Line;
use super::records::{Dialect, Escapes};
use super::{array, exported, objects};

/// Windows programs put it at the start of a UTF-8 file.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(clap::Args)]
#[command(next_help_heading = "CSV and plain JSON lines")]
pub struct Options {
    /// The column that has the partition key
    #[arg(long, value_name = "COLUMN")]
    partition: Option<String>,
    /// The column that has the sort key [default: none, so one row a partition]
    #[arg(long, value_name = "COLUMN", requires = "partition")]
    sort: Option<String>,
    /// [default: csv or tsv if the file's name ends so, and else json]
    #[arg(long, value_enum)]
    format: Option<Syntax>,
    /// text, integer, real, flag or blob, as in cores=integer,load=real [default: text in CSV]
    #[arg(long = "type", value_name = "COLUMN=TYPE", requires = "partition")]
    #[arg(value_delimiter = ',', value_parser = Type::parse_option)]
    types: Vec<(String, Type)>,
    /// What parts the fields of CSV [default: a comma, or a tab for tsv]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// How a field holds a delimiter or a line's end [default: quotes among commas or semicolons; else stop where it matters]
    #[arg(long, value_enum)]
    escapes: Option<Escapes>,
    /// The field of CSV that stands for no value [default: an empty one, or \N among backslashes]
    #[arg(long, value_name = "TEXT")]
    null: Option<String>,
    /// Of two rows with one key keep the later, and do not stop
    #[arg(long)]
    pub last_wins: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Syntax {
    Csv,
    Tsv,
    Json,
}

pub enum Format {
    /// As `stratum table scan --json` prints rows.
    Exported,
    /// One JSON object a line, whose members are the columns.
    Objects(Layout),
    /// An array of such objects. Its items are counted in place of lines.
    Array {
        layout: Layout,
        /// As `sqlite3 -json` writes them, so that messages can speak of lines.
        are_items_lines: bool,
    },
    Delimited(Delimited),
}

pub struct Malformed {
    /// How many bytes of the chunk may be imported all the same.
    pub good_bytes: usize,
    pub line: u64,
    pub why: String,
}

impl Options {
    /// `head` is the start of the input.
    pub fn format(&self, file: &Path, head: &[u8]) -> anyhow::Result<Format> {
        let ends_in = |it: &str| file.extension().is_some_and(|end| end.eq_ignore_ascii_case(it));
        let syntax = self.format.unwrap_or(match () {
            () if ends_in("csv") => Syntax::Csv,
            () if ends_in("tsv") || self.delimiter == Some(b'\t') => Syntax::Tsv,
            () if self.delimiter.is_some() => Syntax::Csv,
            () => Syntax::Json,
        });
        let layout = self.partition.clone().map(|partition| Layout {
            partition,
            sort: self.sort.clone(),
            types: self.types.iter().cloned().collect(),
        });
        let head = head.strip_prefix(BYTE_ORDER_MARK).unwrap_or(head);
        let delimiter = match syntax {
            Syntax::Csv => self.delimiter.unwrap_or(b','),
            Syntax::Tsv => self.delimiter.unwrap_or(b'\t'),
            Syntax::Json => {
                let is_for_csv =
                    self.delimiter.is_some() || self.escapes.is_some() || self.null.is_some();
                ensure!(
                    !is_for_csv,
                    "--delimiter, --escapes and --null are for CSV; give --format csv"
                );
                let is_array = head.trim_ascii_start().starts_with(b"[");
                let are_items_lines = array::items(head).next() == lines_of(head).next();
                let objects = |layout| match is_array {
                    true => Format::Array { layout, are_items_lines },
                    false => Format::Objects(layout),
                };
                return Ok(layout.map_or(Format::Exported, objects));
            }
        };
        let layout = layout.ok_or(anyhow!("say which column has the key, with --partition"))?;
        let escapes = self.escapes.or(b",;".contains(&delimiter).then_some(Escapes::Quotes));
        let dialect = Dialect::new(head, delimiter, escapes, self.null.clone());
        let delimited = Delimited::new(head, dialect, layout);
        Ok(Format::Delimited(delimited.map_err(anyhow::Error::msg)?))
    }
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => Err(r"give one ASCII character, such as ; or \t"),
    }
}

impl Format {
    /// Differs if the same input would give other rows. Bookmarks keep it.
    pub fn fingerprint(&self) -> String {
        match self {
            Self::Exported => String::new(),
            Self::Objects(layout) | Self::Array { layout, are_items_lines: true } => {
                format!("{layout:?}")
            }
            Self::Array { layout, .. } => format!("items {layout:?}"),
            Self::Delimited(delimited) => delimited.fingerprint(),
        }
    }

    /// For the end of a message that names a line.
    pub fn note_on_lines(&self) -> &'static str {
        match self {
            Self::Array { are_items_lines: false, .. } => {
                ". Each item of the array counts as a line"
            }
            _ => "",
        }
    }

    /// Where the last row begins, which may go on beyond `bytes`.
    pub fn last_row_start(&self, bytes: &[u8]) -> usize {
        match self {
            Self::Delimited(delimited) => delimited.last_record_start(bytes),
            Self::Array { .. } => bytes.len() - array::items(bytes).last().map_or(0, <[u8]>::len),
            _ => match bytes.trim_ascii_end() {
                [] => bytes.len(),
                rows => rows.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1),
            },
        }
    }

    /// `bytes` are the last of the input.
    pub fn check_end(&self, bytes: &[u8], first_line: u64) -> Result<(), Malformed> {
        let is_open = bytes.trim_ascii_end().last().is_some_and(|&last| last != b']');
        if !(is_open && matches!(self, Self::Array { .. })) {
            return Ok(());
        }
        let good_bytes = self.last_row_start(bytes);
        let line = first_line + self.count_lines(&bytes[..good_bytes]);
        Err(Malformed {
            good_bytes,
            line,
            why: "the array is not closed, so the export is cut short".into(),
        })
    }

    pub fn count_lines(&self, bytes: &[u8]) -> u64 {
        match self {
            Self::Delimited(_) => Delimited::count_lines(bytes),
            Self::Array { .. } => array::items(bytes).count() as u64,
            _ => lines_of(bytes).count() as u64,
        }
    }

    /// Adds the rows of `bytes` to `rows`, up to the first that is malformed.
    pub fn parse(
        &self,
        bytes: &[u8],
        first_line: u64,
        rows: &mut Vec<Line>,
    ) -> Result<(), Malformed> {
        let text = bytes.strip_prefix(BYTE_ORDER_MARK).filter(|_| first_line == 1).unwrap_or(bytes);
        let parsed = match self {
            Self::Exported => parse_each(lines_of(text), first_line, rows, |line, number| {
                exported::parse(line, number).map(Some)
            }),
            Self::Objects(layout) => {
                parse_each(lines_of(text), first_line, rows, |line, number| {
                    objects::parse(layout, line, number)
                })
            }
            Self::Array { layout, .. } => {
                parse_each(array::items(text), first_line, rows, |item, number| {
                    objects::parse(layout, item, number)
                })
            }
            Self::Delimited(delimited) => delimited.parse(text, first_line, rows),
        };
        let mark = bytes.len() - text.len();
        parsed.map_err(|it| match it.good_bytes {
            0 => it,
            good_bytes => Malformed { good_bytes: mark + good_bytes, ..it },
        })
    }
}

fn lines_of(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

fn parse_each<'a>(
    texts: impl Iterator<Item = &'a [u8]>,
    first_line: u64,
    rows: &mut Vec<Line>,
    parse: impl Fn(&str, u64) -> Result<Option<Line>, String>,
) -> Result<(), Malformed> {
    let mut good_bytes = 0;
    for (text, line) in texts.zip(first_line..) {
        let parsed = Line::decode(text).and_then(|text| match text.trim_ascii() {
            "" => Ok(None),
            text => parse(text, line),
        });
        rows.extend(parsed.map_err(|why| Malformed { good_bytes, line, why })?);
        good_bytes += text.len();
    }
    Ok(())
}
