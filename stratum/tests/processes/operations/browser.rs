//! Just enough WebDriver to use a page in Chromium.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use anyhow::ensure;
use serde_json::{Value as Json, json};
use stratum::admin_client::AdminClient;
use stratum_lab::scratch_cluster::eventually;
use stratum_tls::Dialer;

pub struct Browser {
    driver: Child,
    client: AdminClient,
    session: String,
}

impl Browser {
    /// The driver chooses the browser and its profile, so that a snap's confinement is no obstacle.
    pub fn start(more_flags: &[&str]) -> Self {
        let mut driver =
            Command::new("chromedriver").arg("--port=0").stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(driver.stdout.take().unwrap()).lines().map_while(Result::ok);
        let port = said
            .find_map(|line| Some(line.split_once("successfully on port ")?.1.replace('.', "")));
        std::thread::spawn(move || said.count());
        let address = format!("127.0.0.1:{}", port.expect("chromedriver has ended"));
        let client = AdminClient::new(vec![address], &Dialer::default());
        let mut browser = Self { driver, client, session: String::new() };

        let flags = "--headless --disable-gpu --disable-quic --disable-dev-shm-usage --no-first-run \
            --no-proxy-server --disable-background-networking --disable-component-update \
            --disable-sync --window-size=1400,1000";
        let sandbox = rustix::process::geteuid().is_root().then_some("--no-sandbox");
        let flags =
            Vec::from_iter(flags.split(' ').chain(sandbox).chain(more_flags.iter().copied()));
        let wanted =
            json!({"capabilities": {"alwaysMatch": {"goog:chromeOptions": {"args": flags}}}});
        let opened: Json = eventually(|| browser.client.post("/session", &wanted)).unwrap();
        browser.session = format!("/session/{}", opened["value"]["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        eventually(|| self.send("/url", json!({"url": url}))).unwrap();
    }

    /// What a script returns, or what its promise comes to.
    pub fn run(&self, script: &str) -> anyhow::Result<Json> {
        self.send("/execute/sync", json!({"script": script, "args": []}))
    }

    pub fn click(&self, link_text: &str) {
        self.patiently(|| {
            let found = self.send("/element", json!({"using": "link text", "value": link_text}))?;
            let id = found.as_object().and_then(|it| it.values().next()?.as_str()).unwrap();
            self.send(&format!("/element/{id}/click"), json!({})).map(drop)
        });
    }

    pub fn await_text(&self, words: &str) {
        self.patiently(|| {
            let text = self.run("return document.body.innerText")?;
            ensure!(text.as_str().unwrap().contains(words), "{words:?} is not in {text}");
            Ok(())
        });
    }

    /// A busy machine may fail a read, and then a user would load the page again.
    fn patiently(&self, attempt: impl Fn() -> anyhow::Result<()>) {
        let reload = "if (document.querySelector('.failure')) location.reload()";
        eventually(|| attempt().inspect_err(|_| drop(self.run(reload)))).unwrap();
    }

    fn send(&self, path: &str, body: Json) -> anyhow::Result<Json> {
        Ok(self.client.post::<Json>(&format!("{}{path}", self.session), &body)?["value"].take())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // This ends the browser too, which a signal would not.
        if self.client.post::<Json>("/shutdown", &json!({})).is_err() {
            let _ = self.driver.kill();
        }
        let _ = self.driver.wait();
    }
}
