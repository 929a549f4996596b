//! Values as people type them. One that could mean two things is refused.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use humantime_serde::re::humantime;
use serde::{Deserialize, Deserializer, de};

/// Such as `90s`, `5m` or `1h 30m`. `humantime` alone takes `5M` for five months.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err(format!("{text:?} could be minutes or months; write `m` or `months`"));
    }
    humantime::parse_duration(text).map_err(|why| format!("{text:?} is no length of time: {why}"))
}

/// For a field that is a `Duration`, or an optional one.
pub(super) fn duration<'de, D: Deserializer<'de>, T: From<Duration>>(
    from: D,
) -> Result<T, D::Error> {
    parse_duration(&String::deserialize(from)?).map(T::from).map_err(de::Error::custom)
}

/// For the name of a zone or a rack, in which a space at an end would not be seen.
pub(super) fn trimmed<'de, D: Deserializer<'de>, T: From<String>>(from: D) -> Result<T, D::Error> {
    Ok(String::deserialize(from)?.trim().to_owned().into())
}

/// Refuses `~/data` and `$HOME/data`, unless there really is a folder of that name.
pub fn check_path(path: &Path) -> anyhow::Result<()> {
    let is_for_shell = |it: &Path| {
        let name = it.file_name().unwrap_or_default().as_encoded_bytes();
        name.starts_with(b"$") || name.starts_with(b"~") && it.parent() == Some(Path::new(""))
    };
    ensure!(
        !path.ancestors().any(|it| is_for_shell(it) && !it.exists()),
        "only a shell expands the `~` or `$` in {}; write the whole path",
        path.display()
    );
    Ok(())
}

/// The same, for an option of a command.
pub fn parse_path(text: &str) -> anyhow::Result<std::path::PathBuf> {
    check_path(Path::new(text)).map(|()| text.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capital_m_is_neither_minutes_nor_months() {
        for text in ["5M", "5 M", "1h30M", "1M 2d", "5", "", "5S"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
        let seconds =
            ["5m", "5min", "1h 30m", "1month"].map(|it| parse_duration(it).unwrap().as_secs());
        assert_eq!(seconds, [300, 300, 5400, 2_630_016]);
    }

    #[test]
    fn a_path_that_needs_a_shell_is_refused() {
        for path in ["~", "~/data", "~ada/data", "$HOME/data", "/srv/${NODE}/data"] {
            assert!(parse_path(path).is_err(), "{path}");
        }
        for path in ["data", "./~", "/srv/~data", "/srv/data$", "data~/n1"] {
            assert!(parse_path(path).is_ok(), "{path}");
        }
    }
}
