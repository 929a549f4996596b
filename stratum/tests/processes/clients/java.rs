//! The Java client, installed with Maven as its users would, against real clusters.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use parking_lot::Mutex;

use super::{run, start_with_stranger, variables};
use crate::documents::{read, repository};
use crate::{PROGRAM, printed_by, start};

const BUILD: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/java");
/// A project that has only the dependency from the client's page, and the plugins that the client has fetched.
const PROJECT: &str = "<project><modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId><artifactId>example</artifactId><version>1</version>
  <properties><maven.compiler.release>17</maven.compiler.release></properties>
  <dependencies>DEPENDENCY</dependencies>
  <build><plugins>
    <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
    <plugin><artifactId>maven-compiler-plugin</artifactId><version>3.16.0</version></plugin>
    <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.11.0</version></plugin>
  </plugins></build></project>";

/// The class path of the client as it is now, with its tests.
static INSTALLED: LazyLock<String> = LazyLock::new(|| {
    let libraries = build(client_maven().args(["install", "-DskipTests"]), Path::new(BUILD));
    format!("{BUILD}/test-classes:{libraries}")
});

fn maven(project: &Path) -> Command {
    let mut command = Command::new("mvn");
    command.args(["--batch-mode", "--quiet"]).current_dir(project);
    command
}

fn client_maven() -> Command {
    let mut command = maven(&repository().join("clients/java"));
    command.arg(format!("-Dstratum.build={BUILD}"));
    command
}

/// Two at once could both download one file.
fn run_maven(command: &mut Command) {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    run(command);
}

/// Gives the class path of what it leaves in `target`.
fn build(maven: &mut Command, target: &Path) -> String {
    let list = target.join("libraries");
    let output = format!("-Dmdep.outputFile={}", list.display());
    run_maven(maven.args(["dependency:build-classpath", &output]));
    format!("{}/classes:{}", target.display(), fs::read_to_string(list).unwrap())
}

/// Several run at once, so each is kept small.
fn java(class_path: &str, class: &str) -> Command {
    let mut command = Command::new("java");
    let small =
        ["-ea", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"];
    command.args(small).args(["-cp", class_path, class]);
    command
}

pub fn driver() -> Command {
    java(&INSTALLED, "stratum.Driver")
}

#[test]
fn its_own_tests_pass_over_tls() {
    LazyLock::force(&INSTALLED);
    let (cluster, mut test) = (start_with_stranger(), client_maven());
    run_maven(test.envs(variables(&cluster)).env("STRATUM_PROGRAM", PROGRAM).arg("surefire:test"));
}

#[test]
fn the_example_builds_outside_the_checkout_and_prints_what_its_page_says() {
    LazyLock::force(&INSTALLED);
    let (project, page) = (tempfile::tempdir().unwrap(), read("clients/java/README.md"));
    let block = |start| page.split_once(start).unwrap().1.split_once("```").unwrap().0;
    let (project, sources) = (project.path(), project.path().join("src/main/java"));
    fs::create_dir_all(&sources).unwrap();
    fs::write(sources.join("Example.java"), block("```java\n")).unwrap();
    fs::write(project.join("pom.xml"), PROJECT.replace("DEPENDENCY", block("```xml\n"))).unwrap();
    let mut example =
        java(&build(maven(project).arg("compile"), &project.join("target")), "Example");
    let cluster = start(1, &[]);
    example.envs(variables(&cluster));
    assert_eq!(printed_by(example), block("```text\n"));
}
