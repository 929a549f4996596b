//! CSV, whose first record names the columns. A record may span lines.

use super::format::{BYTE_ORDER_MARK, Malformed};
use super::layout::{Field, Layout, Type, check_distinct};
use super::line::Line;
use super::records::{Cell, Dialect, Escapes, Records};

/// How many of the header's names a message lists.
const LISTED_NAMES_MAX: usize = 20;
const NO_HEADER: &str = "the input has not even a header, so its export may have failed. \
    (sqlite3 writes none for a table with no rows)";

pub struct Delimited {
    dialect: Dialect,
    layout: Layout,
    /// A spreadsheet may export unused columns too, whose names are empty.
    names: Vec<String>,
}

impl Delimited {
    /// `head` is the start of the input.
    pub fn new(head: &[u8], dialect: Dialect, layout: Layout) -> Result<Self, String> {
        let mut records = Records::new(head, &dialect);
        let (start, text) = records.next().ok_or(NO_HEADER)?;
        let names = records.cells(text).and_then(|fields| {
            // Otherwise every key and text would begin with that space.
            if fields[1..].iter().any(|name| name.text.trim_end().starts_with(' ')) {
                return Err("a space follows the delimiter; export the file without those".into());
            }
            let names = Vec::from_iter(fields.iter().map(|name| name.text.trim().to_owned()));
            check_header(&names, &layout, dialect.delimiter).map(|()| names)
        });
        let line = 1 + Self::count_lines(&head[..start]);
        let names = names.map_err(|why| format!("line {line}, the header: {why}"))?;
        Ok(Self { dialect, layout, names })
    }

    pub fn fingerprint(&self) -> String {
        format!("{:?}", (&self.dialect, &self.layout))
    }

    pub fn last_record_start(&self, bytes: &[u8]) -> usize {
        let mut records = Records::new(bytes, &self.dialect);
        std::iter::from_fn(|| records.next()).last().map_or(bytes.len(), |(start, _)| start)
    }

    /// A line ends with LF, CRLF, CR or the input.
    pub fn count_lines(bytes: &[u8]) -> u64 {
        let ends = |pair: &&[u8]| matches!(pair, [b'\n', _] | [b'\r', ..=9 | 11..]);
        bytes.windows(2).filter(ends).count() as u64 + u64::from(!bytes.is_empty())
    }

    pub fn parse(
        &self,
        bytes: &[u8],
        first_line: u64,
        rows: &mut Vec<Line>,
    ) -> Result<(), Malformed> {
        let mut records = Records::new(bytes, &self.dialect);
        if first_line == 1 {
            records.next();
        }
        let (mut line, mut counted) = (first_line, 0);
        while let Some((start, text)) = records.next() {
            line += Self::count_lines(&bytes[counted..start]);
            counted = start;
            let row = match text.starts_with(BYTE_ORDER_MARK) {
                true => {
                    Err("it begins with a byte order mark, as the header of another file does"
                        .into())
                }
                false => records.cells(text).and_then(|fields| self.row(&fields, line)),
            };
            rows.extend(row.map_err(|why| Malformed { good_bytes: start, line, why })?);
        }
        Ok(())
    }

    /// Whether it is a spreadsheet's empty row, or a line of spaces that cannot be a row.
    fn is_blank(&self, fields: &[Cell]) -> bool {
        let could_be_quoted = self.dialect.escapes == Some(Escapes::Quotes);
        match fields {
            [only] if self.names.len() > 1 => only.text.trim().is_empty(),
            _ => fields
                .iter()
                .all(|it| it.text.is_empty() && (it.is_null || could_be_quoted && !it.is_quoted)),
        }
    }

    fn row(&self, fields: &[Cell], line: u64) -> Result<Option<Line>, String> {
        if self.is_blank(fields) {
            return Ok(None);
        }
        if fields.len() != self.names.len() {
            let (has, should) = (fields.len(), self.names.len());
            return Err(format!("it has {has} fields, and the header has {should}"));
        }
        if fields.iter().map(|field| field.text.trim()).eq(&self.names) {
            return Err("it repeats the header".into());
        }
        let mut present = Vec::with_capacity(fields.len());
        for (at, (name, Cell { text, is_null, .. })) in self.names.iter().zip(fields).enumerate() {
            // pandas and R begin each row with its number.
            let is_row_number = at == 0 && text.bytes().all(|byte| byte.is_ascii_digit());
            if name.is_empty() && !text.is_empty() && !is_row_number {
                return Err(format!("field {} has a value, and no name in the header", at + 1));
            }
            if !name.is_empty() && !is_null {
                let (name, text) = (name.clone(), text.to_string());
                present.push(Field { name, text, written_as: Type::Text });
            }
        }
        self.layout.line(line, present).map(Some)
    }
}

fn check_header(names: &[String], layout: &Layout, delimiter: u8) -> Result<(), String> {
    let Some(missing) = layout.named_columns().find(|name| !names.contains(name)) else {
        return check_distinct(names.iter().filter(|name| !name.is_empty()));
    };
    let other = [',', ';', '\t', '|'].into_iter().filter(|&it| it != char::from(delimiter));
    let advice = match other.into_iter().find(|&it| names[0].contains(it)) {
        Some(other) if names.len() == 1 => format!("try --delimiter {other:?}"),
        _ => "the file must begin with the columns' names".into(),
    };
    let listed = &names[..names.len().min(LISTED_NAMES_MAX)];
    Err(format!("there is no column {missing:?} in {listed:?}; {advice}"))
}
