//! Authorities and revocation lists, as operators make and rotate them with `openssl`.

use std::process::Command;

use stratum_tls::{Authority, Credentials, Files};
use stratum_types::NodeId;
use tempfile::TempDir;

const ADDRESS: &str = "n1.example:7000";
const NEW_KEY: &str = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";

/// A running node, whose folder also holds the operator's authorities.
struct Site {
    node: Credentials,
    folder: TempDir,
}

impl Site {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let own = Authority::create(folder.path()).unwrap();
        let files = own.issue_node(NodeId(1), &["n1.example".into()], Authority::days(1)).unwrap();
        Self { node: Credentials::load_for_node(files, ADDRESS).unwrap(), folder }
    }

    fn shell(&self, script: &str) {
        let ran = Command::new("sh").args(["-ec", script]).current_dir(&self.folder).output();
        let ran = ran.unwrap();
        assert!(ran.status.success(), "{script}: {}", String::from_utf8_lossy(&ran.stderr));
    }

    /// Makes an authority that the node trusts. Every authority's serial numbers begin alike.
    fn authority(&self, name: &str, options: &str) {
        let config = format!(
            "[ca]\ndefault_ca=it\n[it]\ndatabase={name}/index\nserial={name}/serial\n\
             new_certs_dir={name}\ncertificate={name}.pem\nprivate_key={name}.key\n\
             default_md=sha256\ndefault_days=5\ndefault_crl_days=5\npolicy=any\n\
             x509_extensions=client\n[any]\ncommonName=supplied\n[client]\nextendedKeyUsage=clientAuth"
        );
        self.shell(&format!(
            "mkdir {name}; touch {name}/index; echo 1000 > {name}/serial; echo '{config}' > {name}/conf
             openssl req -x509 {NEW_KEY} -keyout {name}.key -out {name}.pem {options}
             cat {name}.pem >> ca.pem"
        ));
    }

    fn issue(&self, by: &str, who: &str) -> Credentials {
        self.shell(&format!(
            "openssl req -new {NEW_KEY} -keyout {who}.key -out {who}.csr -subj /CN={who}
             openssl ca -batch -notext -config {by}/conf -in {who}.csr -out {who}.pem"
        ));
        Credentials::load(Files::in_folder(self.folder.path(), who)).unwrap()
    }

    /// Writes a list of version 1, to a file with the authority's name.
    fn revoke(&self, by: &str, who: &str) {
        self.shell(&format!(
            "openssl ca -config {by}/conf -revoke {who}.pem
             openssl ca -config {by}/conf -gencrl -out {by}.crl"
        ));
    }

    async fn admitted<const COUNT: usize>(&self, callers: [&Credentials; COUNT]) -> Vec<bool> {
        let (_, mut admitted) = (self.node.reload(), Vec::new());
        for caller in callers {
            let (near, far) = tokio::io::duplex(1 << 16);
            let joined = tokio::try_join!(caller.connect(near, ADDRESS), self.node.accept(far));
            admitted.push(joined.is_ok());
        }
        admitted
    }
}

/// The authority "own" has revoked the first of these two clients. The node has no list yet.
fn site_with_thief() -> (Site, Credentials, Credentials) {
    let site = Site::new();
    site.authority("own", "-subj /CN=Example");
    let (thief, honest) = (site.issue("own", "thief"), site.issue("own", "honest"));
    site.revoke("own", "thief");
    (site, thief, honest)
}

#[tokio::test]
async fn a_list_counts_in_each_form_that_openssl_writes_as_text() {
    for script in [
        "cp own.crl ca.crl",
        "cat own.crl >> ca.pem",
        "openssl ca -config own/conf -gencrl -md sha1 -out ca.crl",
        "openssl crl -in own.crl -text -out ca.crl",
        "sed 's/$/\\r/' own.crl > ca.crl",
        "openssl ca -config own/conf -gencrl -md sha512 -out ca.crl",
        // The node's own certificate is half renewed, so it keeps the old one.
        "cp own.crl ca.crl; cp honest.key n1.key",
    ] {
        let (site, thief, honest) = site_with_thief();
        assert_eq!(site.admitted([&thief]).await, [true]);
        site.shell(script);
        assert_eq!(site.admitted([&thief, &honest]).await, [false, true], "{script}");
    }
}

#[tokio::test]
async fn only_root_and_nodes_are_admitted_while_a_list_cannot_be_read() {
    for (script, cause) in [
        ("openssl crl -in own.crl -outform DER -out ca.crl", "DER"),
        ("head -n 3 own.crl > ca.crl", "whole"),
        ("cp own.pem ca.crl", "whole"),
        (": > ca.crl", "empty"),
        ("(printf '\\357\\273\\277'; cat own.crl own.crl) > ca.crl", "line"),
    ] {
        let (site, thief, honest) = site_with_thief();
        let callers = [&thief, &honest, &site.issue("own", "root"), &site.node];
        assert_eq!(site.admitted(callers).await, [true; 4]);
        site.shell(script);
        assert_eq!(site.admitted(callers).await, [false, false, true, true], "{script}");
        let why = site.node.reload().unwrap_err().to_string();
        assert!(why.contains("ca.crl") && why.contains(cause) && !why.contains("n1.pem"), "{why}");
        site.shell("cp own.crl ca.crl");
        assert_eq!(site.admitted(callers).await, [false, true, true, true]);
    }
}

#[tokio::test]
async fn two_authorities_with_one_name_each_revoke_only_their_own_certificates() {
    let (site, thief, honest) = site_with_thief();
    site.authority("next", "-subj /CN=Example");
    let (ada, eve) = (site.issue("next", "ada"), site.issue("next", "eve"));
    site.revoke("next", "eve");
    site.shell("cat own.crl next.crl > ca.crl");
    assert_eq!(site.admitted([&thief, &honest, &ada, &eve]).await, [false, true, true, false]);

    let record = site.folder.path().join("revoked");
    site.node.record_revocations(&record).unwrap();
    site.shell("rm ca.crl");
    let node = Credentials::load_for_node(site.node.files().clone(), ADDRESS).unwrap();
    node.recall_revocations(&record).unwrap();
    let site = Site { node, ..site };
    assert_eq!(site.admitted([&thief, &honest, &ada, &eve]).await, [false, true, true, false]);
    // The old authority is retired, and its list is left behind.
    site.shell("cp next.pem ca.pem; cat own.crl next.crl > ca.crl");
    assert_eq!(site.admitted([&thief, &ada, &eve]).await, [false, true, false]);
}

#[tokio::test]
async fn a_revoked_intermediate_vouches_for_nobody_though_it_is_among_the_trusted() {
    let (site, _, honest) = site_with_thief();
    site.authority("middle", "-subj /CN=Middle -CA own.pem -CAkey own.key");
    let eve = site.issue("middle", "eve");
    assert_eq!(site.admitted([&eve]).await, [true]);
    site.shell("echo 01 > own/number; sed -i '/^serial/a crlnumber=own/number' own/conf");
    site.revoke("own", "middle");
    site.shell("cp own.crl ca.crl");
    assert_eq!(site.admitted([&eve, &honest]).await, [false, true]);
}

#[tokio::test]
async fn an_intermediate_that_only_clients_show_can_revoke_and_be_revoked() {
    let (site, _, honest) = site_with_thief();
    site.shell("cp ca.pem roots.pem");
    site.authority("middle", "-subj /CN=Middle -CA own.pem -CAkey own.key");
    let [ada, eve] = ["ada", "eve"].map(|who| {
        let files = site.issue("middle", who).files().clone();
        site.shell(&format!("cat middle.pem >> {who}.pem; cp roots.pem ca.pem"));
        Credentials::load(files).unwrap()
    });
    site.revoke("middle", "eve");
    site.shell("cp middle.crl ca.crl");
    assert_eq!(site.admitted([&ada, &eve, &honest]).await, [true, false, true]);
    site.revoke("own", "middle");
    site.shell("cat own.crl >> ca.crl");
    assert_eq!(site.admitted([&ada, &eve, &honest]).await, [false, false, true]);
}

#[tokio::test]
async fn a_root_is_not_revoked_with_a_certificate_that_has_its_serial_number() {
    let site = Site::new();
    site.authority("own", "-subj /CN=Example -set_serial 0x1000");
    let (thief, honest) = (site.issue("own", "thief"), site.issue("own", "honest"));
    site.revoke("own", "thief");
    site.shell("cp own.crl ca.crl");
    assert_eq!(site.admitted([&thief, &honest]).await, [false, true]);
}

#[tokio::test]
async fn a_certificate_of_version_1_counts_unless_it_is_expired_forged_or_revoked() {
    let site = Site::new();
    site.authority("own", "-subj /CN=Example");
    site.shell(&format!(
        "openssl req -x509 {NEW_KEY} -keyout forger.key -out forger.pem -subj /CN=Example"
    ));
    let issue = |(serial, (by, days))| {
        site.shell(&format!(
            "openssl req -new {NEW_KEY} -keyout {serial}.key -out {serial}.csr -subj /CN=c{serial}
             openssl x509 -req -in {serial}.csr -CA {by}.pem -CAkey {by}.key -set_serial {serial} \
                 -days {days} -out {serial}.pem"
        ));
        Credentials::load(Files::in_folder(site.folder.path(), &format!("{serial}"))).unwrap()
    };
    let issuers = [("own", 1), ("own", 1), ("own", 0), ("forger", 1), ("1", 1)];
    let callers: [_; 5] = std::array::from_fn(|at| issue((at + 1, issuers[at])));
    site.revoke("own", "2");
    site.shell("cp own.crl ca.crl; cat 1.pem >> 5.pem; sleep 1.1");
    callers[4].reload().unwrap();
    assert_eq!(site.admitted(callers.each_ref()).await, [true, false, false, false, false]);
}

#[tokio::test]
async fn a_certificate_of_version_1_counts_through_intermediates_that_may_issue_it() {
    const CA: &str = "basicConstraints=critical,CA:true";
    let site = Site::new();
    site.authority("own", "-subj /CN=Example");
    site.shell(&format!(
        "openssl req -x509 {NEW_KEY} -keyout forger.key -out forger.pem -subj /CN=Example"
    ));
    // The arguments describe the upper of two intermediates, which only the client shows.
    let issue = |who: &str, by: &str, days: u32, extensions: &str| {
        site.shell(&format!(
            "sign() {{
                 openssl req -new {NEW_KEY} -keyout $1.key -out $1.csr -subj /CN=$1
                 openssl x509 -req -in $1.csr -CA $2.pem -CAkey $2.key -days $3 -out $1.pem $4
             }}
             echo '{extensions}' > upper; sign {who}-upper {by} {days} '-extfile upper'
             echo '{CA}' > lower; sign {who}-lower {who}-upper 1 '-extfile lower'
             sign {who} {who}-lower 1
             cat {who}-lower.pem {who}-upper.pem >> {who}.pem"
        ));
        Credentials::load(Files::in_folder(site.folder.path(), who)).unwrap()
    };
    let good = issue("good", "own", 1, &format!("{CA},pathlen:1\nkeyUsage=critical,keyCertSign"));
    let bad = [
        issue("revoked", "own", 1, CA),
        issue("forged", "forger", 1, CA),
        issue("expired", "own", 0, CA),
        issue("leaf", "own", 1, "basicConstraints=CA:false"),
        issue("deep", "own", 1, &format!("{CA},pathlen:0")),
        issue("lists", "own", 1, &format!("{CA}\nkeyUsage=cRLSign")),
        issue("servers", "own", 1, &format!("{CA}\nextendedKeyUsage=serverAuth")),
        issue("named", "own", 1, &format!("{CA}\nnameConstraints=permitted;DNS:example")),
        issue("unknown", "own", 1, &format!("{CA}\n1.2.3.4=critical,ASN1:NULL")),
    ];
    site.revoke("own", "revoked-upper");
    site.shell("cp own.crl ca.crl; sleep 1.1");
    assert_eq!(site.admitted([&good]).await, [true]);
    assert_eq!(site.admitted(bad.each_ref()).await, [false; 9]);
}

#[tokio::test]
async fn a_certificate_of_version_1_counts_through_a_cross_signed_intermediate() {
    let site = Site::new();
    site.authority("own", "-subj /CN=Example");
    site.shell(&format!(
        "openssl req -x509 {NEW_KEY} -keyout other.key -out other.pem -subj /CN=Other
         openssl req -new {NEW_KEY} -keyout middle.key -out middle.csr -subj /CN=Middle
         echo basicConstraints=critical,CA:true > middle.ext
         for by in own other; do
             openssl x509 -req -in middle.csr -CA $by.pem -CAkey $by.key -extfile middle.ext -out by-$by
         done"
    ));
    let callers = ["by-own by-other", "by-other by-own", "by-other by-other"].map(|shown| {
        let who = shown.replace(' ', "-");
        site.shell(&format!(
            "openssl req -new {NEW_KEY} -keyout {who}.key -out {who}.csr -subj /CN={who}
             openssl x509 -req -in {who}.csr -CA by-own -CAkey middle.key -out {who}.pem
             cat {shown} >> {who}.pem"
        ));
        Credentials::load(Files::in_folder(site.folder.path(), &who)).unwrap()
    });
    assert_eq!(site.admitted(callers.each_ref()).await, [true, true, false]);
}

#[tokio::test]
async fn a_trusted_intermediate_counts_until_it_expires_even_if_it_is_the_only_authority() {
    let [beside, alone] = [">>", ">"].map(|redirect| async move {
        let (site, _, honest) = site_with_thief();
        site.shell("cp ca.pem roots.pem");
        site.authority("middle", "-subj /CN=Middle -CA own.pem -CAkey own.key");
        let ada = site.issue("middle", "ada");
        site.shell(&format!(
            "echo basicConstraints=critical,CA:true > middle.ext
             openssl req -new -key middle.key -out middle.csr -subj /CN=Middle
             openssl ca -batch -notext -config own/conf -in middle.csr -extfile middle.ext \
                 -enddate $(date -u -d '5 seconds' +%y%m%d%H%M%SZ) -out brief.pem
             cp roots.pem ca.pem; cat brief.pem {redirect} ca.pem"
        ));
        let before = site.admitted([&ada]).await;
        tokio::time::sleep(std::time::Duration::from_millis(6100)).await;
        let after = site.admitted([&ada, &honest]).await;
        site.shell("cat middle.pem >> ca.pem");
        [before, after, site.admitted([&ada]).await].concat()
    });
    assert_eq!(beside.await, [true, false, true, true]);
    assert_eq!(alone.await, [true, false, false, true]);
}

#[test]
fn an_authority_whose_name_repeats_an_attribute_issues_and_revokes_under_that_name() {
    let site = Site::new();
    site.shell(&format!(
        "openssl req -x509 {NEW_KEY} -keyout ca.key -out ca.pem -subj /DC=net/DC=example/CN=Example"
    ));
    let own = Authority::open(site.folder.path()).unwrap();
    let [_, eve] = ["ada", "eve"].map(|who| own.issue_client(who, Authority::days(1)).unwrap());
    own.revoke(&eve.cert).unwrap();
    let verify = "openssl verify -crl_check -CAfile ca.pem -CRLfile ca.crl";
    site.shell(&format!("{verify} ada.pem; {verify} eve.pem 2>&1 | grep 'certificate revoked'"));
}

#[test]
fn a_certificate_ends_with_the_longest_lasting_path_above_it() {
    let site = Site::new();
    site.authority("own", "-subj /CN=Example");
    site.authority("middle", "-subj /CN=Middle -CA own.pem -CAkey own.key -days 1");
    let ada = site.issue("middle", "ada");
    let days_left = || {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
        (ada.own().expires.cast_unsigned() - now).div_ceil(24 * 3600)
    };
    assert_eq!(days_left(), 1);
    site.shell(
        "openssl req -x509 -key middle.key -subj /CN=Middle -CA own.pem -CAkey own.key >> ca.pem",
    );
    ada.reload().unwrap();
    assert_eq!(days_left(), 5);
}
