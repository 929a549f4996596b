//! What the documents say of the code is true.

use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};

/// The counts in `docs/comparison.md` are rounded, and may be this far out before they must be brought up to date.
const DRIFT_MAX: f64 = 0.1;
const FRONTEND_PARTS: [&str; 4] = ["frontend", "protocol", "api", "main.rs"];

pub fn repository() -> &'static Path {
    Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/.."))
}

pub fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(repository().join(path)).unwrap()
}

/// By their paths in the repository, less what is built or hidden.
fn files(path: PathBuf, extension: &str) -> Vec<PathBuf> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let beneath = |entry: fs::DirEntry| files(path.join(entry.file_name()), extension);
    match fs::read_dir(repository().join(&path)) {
        _ if name == "target" || name.starts_with('.') => Vec::new(),
        Ok(entries) => entries.flatten().flat_map(beneath).collect(),
        Err(_) => Vec::from_iter((path.extension() == Some(extension.as_ref())).then_some(path)),
    }
}

/// Rust files that are not for tests.
fn sources(folder: PathBuf) -> Vec<PathBuf> {
    let is_for_tests = |part: &OsStr| ["tests", "testing", "benches"].iter().any(|it| part == *it);
    let mut sources = files(folder, "rs");
    sources.retain(|path| !path.with_extension("").iter().any(is_for_tests));
    sources
}

/// Of the state machine, and of the frontend. Every line of Rust in the folder is in one of them,
/// but for comments, blank lines and tests.
fn count_lines(database: &str) -> [usize; 2] {
    let mut counts = [0; 2];
    for path in sources(database.into()) {
        let is_frontend = path.iter().any(|part| FRONTEND_PARTS.iter().any(|it| part == *it));
        let text = read(path);
        let lines = text.lines().map(str::trim).take_while(|line| *line != "mod tests {");
        counts[usize::from(is_frontend)] +=
            lines.filter(|line| !line.is_empty() && !line.starts_with("//")).count();
    }
    counts
}

#[test]
fn the_counts_of_lines_are_about_right() {
    let page = read("docs/comparison.md");
    for database in ["databases/table", "databases/namespace", "databases/kv", "examples/registry"]
    {
        let row = page.lines().find(|line| line.starts_with("| [") && line.contains(database));
        let figures =
            row.unwrap().split('|').flat_map(|it| it.trim().replace(',', "").parse::<f64>());
        let (claimed, counted) = (Vec::from_iter(figures), count_lines(database));
        println!("{database} has {counted:?}");
        let is_near =
            |at: usize| (claimed[at] - counted[at] as f64).abs() <= claimed[at] * DRIFT_MAX;
        assert!((0..2).all(is_near), "the page should say {counted:?} of {database}");
    }
}

#[test]
fn the_examples_are_as_short_as_the_documents_say() {
    for (example, lines_max) in [
        ("work-queue", 200),
        ("registry", 325),
        ("outside-layers/src/compression.rs", 100),
        ("outside-layers/src/tenant_quota.rs", 100),
    ] {
        let files = sources(Path::new("examples").join(example)).into_iter().map(read);
        let lines = files.map(|text| text.lines().count()).sum::<usize>();
        assert!((1..lines_max).contains(&lines), "{example} has {lines} lines");
    }
}

/// Each block of code begins with a comment that names its file.
#[test]
fn the_tutorials_quote_code_that_is_built_and_tested() {
    let squeezed = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ");
    let tutorials = ["docs/write-a-database.md", "docs/database-guide.md", "docs/write-a-layer.md"];
    for tutorial in tutorials.map(read) {
        for block in
            ["```rust\n// ", "```toml\n# "].iter().flat_map(|it| tutorial.split(it).skip(1))
        {
            let (path, code) = block.split_once("```").unwrap().0.split_once('\n').unwrap();
            assert!(
                squeezed(&read(path)).contains(&squeezed(code)),
                "{path} does not have:\n{code}"
            );
        }
        assert_eq!(tutorial.matches("```rust").count(), tutorial.matches("```rust\n// ").count());
    }
}

#[test]
fn every_link_leads_to_a_file_and_a_heading() {
    let anchor = |heading: &str| {
        let is_kept = |it: &char| it.is_alphanumeric() || " -_".contains(*it);
        let words = heading.trim_start_matches('#').trim().to_lowercase();
        String::from_iter(words.chars().filter(is_kept)).replace(' ', "-")
    };
    for document in files(PathBuf::new(), "md") {
        for link in read(&document).split("](").skip(1).flat_map(|it| it.split(')').next()) {
            let (file, heading) = link.split_once('#').unwrap_or((link, ""));
            let to = if file.is_empty() { document.clone() } else { document.with_file_name(file) };
            let has_heading =
                || read(&to).lines().any(|it| it.starts_with('#') && anchor(it) == heading);
            let is_there = repository().join(&to).exists() && (heading.is_empty() || has_heading());
            assert!(is_there || link.contains("://"), "{document:?} has a dead link to {link}");
        }
    }
}

/// An entry belongs in the nearest index above it, and so does each folder's own index.
#[test]
fn the_journals_indexes_list_every_entry() {
    for entry in files("journal".into(), "md") {
        let has_index = |folder: &&Path| {
            let index = folder.join("README.md");
            index != entry && repository().join(index).exists()
        };
        let folder = entry.ancestors().find(has_index).unwrap();
        let link = format!("({}", entry.strip_prefix(folder).unwrap().display());
        assert!(read(folder.join("README.md")).contains(&link), "{folder:?} lacks {entry:?}");
    }
}
