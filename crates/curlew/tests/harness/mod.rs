//! Runs the `curlew` executable, alone or against a cluster of real processes.

#![allow(dead_code, reason = "each test target uses a part of the harness")]

pub mod disks;

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use curlew::cluster::LocalCluster;
use curlew_client::{Client, ClientConfig};
use curlew_formats::{BALANCE_COLUMNS, PaymentOptions, read_limits, read_payments, read_sanctions};
use curlew_rules::{PaymentRecord, Policy, SizeClass};
use serde_json::Value;
use tempfile::TempDir;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_curlew");

pub const RULES: [&str; 3] = ["well_formed", "counterparty_limit", "sanctions"];

pub const PAYMENT_HEADER: &str =
    "payment_id,member,counterparty,debtor,creditor,amount,currency,settlement_date";

/// Ends a wait that would otherwise hang. It is not a speed requirement.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// The result of a finished command.
#[derive(Debug)]
pub struct Execution {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Execution {
    /// Runs `command` to its end.
    pub fn from_command(command: &mut Command) -> Self {
        let output = command.output().expect("the executable starts");
        Self {
            exit_code: output.status.code(),
            stdout: String::from_utf8(output.stdout).unwrap(),
            stderr: String::from_utf8(output.stderr).unwrap(),
        }
    }

    /// Returns stdout after checking that the exit status is 0.
    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{}", self.stderr);
        self.stdout
    }

    /// Returns stdout as JSON after checking that the exit status is 0.
    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_success()).unwrap()
    }

    /// Returns the rows of a JSON table after checking that the exit status is 0.
    #[track_caller]
    pub fn expect_rows(self) -> Vec<Value> {
        serde_json::from_value(self.expect_json()).unwrap()
    }

    /// Returns stdout after checking that the exit status is 1 and stderr has all of `fragments`.
    #[track_caller]
    pub fn expect_error(self, fragments: &[&str]) -> String {
        assert_eq!(self.exit_code, Some(1), "{self:?}");
        for fragment in fragments {
            assert!(self.stderr.contains(fragment), "{fragment:?} is not in {:?}", self.stderr);
        }
        self.stdout
    }
}

/// A temporary working directory for commands.
pub struct Workspace(TempDir);

impl Workspace {
    pub fn create() -> Self {
        Self(tempfile::Builder::new().prefix("curlew-test-").tempdir().unwrap())
    }

    pub fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), content).unwrap();
    }

    /// Writes `rows` under [`PAYMENT_HEADER`].
    pub fn write_payments(&self, name: &str, rows: &[impl AsRef<str>]) {
        self.write_table(name, PAYMENT_HEADER, rows);
    }

    /// Returns the payments of the valid file `name`.
    pub fn read_payments(&self, name: &str) -> Vec<PaymentRecord> {
        let file = std::fs::File::open(self.get_path(name)).unwrap();
        read_payments(file, PaymentOptions::default()).unwrap().map(|row| row.unwrap().1).collect()
    }

    /// Writes `rows` under the header of a balance file.
    pub fn write_balances(&self, name: &str, rows: &[impl AsRef<str>]) {
        self.write_table(name, &BALANCE_COLUMNS.join(","), rows);
    }

    fn write_table(&self, name: &str, header: &str, rows: &[impl AsRef<str>]) {
        let lines = [header].into_iter().chain(rows.iter().map(AsRef::as_ref));
        self.write_file(name, lines.flat_map(|line| [line, "\n"]).collect::<String>());
    }

    /// Prepares `curlew` with `arguments`, which are split at spaces.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(self.0.path()).args(arguments.split_whitespace().map(OsStr::new));
        command
    }

    /// Runs `curlew` with `arguments`, which are split at spaces.
    pub fn run_offline(&self, arguments: &str) -> Execution {
        Execution::from_command(&mut self.build_command(arguments))
    }
}

/// A cluster in the directory `cluster` of a workspace. Dropping it stops every node.
pub struct TestCluster {
    workspace: Workspace,
}

impl TestCluster {
    pub const MEMBER_COUNT: usize = 3;

    /// Prepares a workspace, and starts nothing.
    pub fn create() -> Self {
        Self { workspace: Workspace::create() }
    }

    /// Starts 7 firms with `auditors_per_firm` auditors each and the synthetic policy.
    pub fn start(auditors_per_firm: usize) -> Self {
        let cluster = Self::create();
        cluster.run_command(&Self::format_up_arguments(auditors_per_firm)).expect_success();
        cluster
    }

    pub fn format_up_arguments(auditors_per_firm: usize) -> String {
        let member_count = Self::MEMBER_COUNT;
        format!(
            "cluster up --firms 7 --auditors-per-firm {auditors_per_firm} --members {member_count}"
        )
    }

    /// Prepares `curlew` with `arguments` against this cluster, with JSON output by default.
    pub fn build_cluster_command(&self, arguments: &str) -> Command {
        let output = if arguments.contains("--output") { "" } else { "--output json" };
        self.build_command(&format!("{arguments} --cluster cluster {output}"))
    }

    /// Runs [`Self::build_cluster_command`].
    pub fn run_command(&self, arguments: &str) -> Execution {
        Execution::from_command(&mut self.build_cluster_command(arguments))
    }

    /// Returns the library's handle, for control over single nodes.
    pub fn open_cluster(&self) -> LocalCluster {
        let mut cluster = LocalCluster::open(&self.get_path("cluster")).unwrap();
        for node in cluster.nodes().to_vec() {
            cluster.set_executable(&node.name, EXECUTABLE);
        }
        cluster
    }

    /// Returns a client whose reads try each process once.
    pub fn create_client(&self, member: &str) -> Client {
        let config_file = self.open_cluster().layout().client_config_file(member);
        Client::new(&ClientConfig::load(config_file).unwrap())
            .unwrap()
            .with_retry_timeout(Duration::ZERO)
    }

    /// Writes skewed payments to the file `name`; `options` go to `curlew generate`.
    pub fn generate_payments(&self, name: &str, payment_count: usize, options: &str) {
        let arguments =
            format!("generate {payment_count} --members {} {options}", Self::MEMBER_COUNT);
        self.write_file(name, self.run_offline(&arguments).expect_success());
    }

    pub fn read_policy(&self, limits_name: &str, sanctions_name: &str) -> Policy {
        let members = self.open_cluster().members().clone();
        let rows = read_limits(self.get_path(limits_name), &members).unwrap();
        let list = read_sanctions(self.get_path(sanctions_name)).unwrap();
        Policy::new(members.member_count(), rows, list.keys().to_vec(), SizeClass::Two).unwrap()
    }

    /// Checks that `rows` has the payments of the file `name` in order, each accepted and with the
    /// plaintext verdicts under its policy version. Version 1 is the first of `policies`.
    #[track_caller]
    pub fn check_verdicts(&self, name: &str, rows: &[Value], policies: &[Policy]) {
        let cluster = self.open_cluster();
        let records = self.read_payments(name);
        assert_eq!(rows.len(), records.len());
        for (record, row) in records.iter().zip(rows) {
            let actual = ["member", "payment_id", "status"].map(|key| &row[key]);
            assert_eq!(actual, [&*record.member, &*record.payment_id, "accepted"]);
            let policy = &policies[row["policy_version"].as_u64().unwrap() as usize - 1];
            let outcome = policy.evaluate(&record.to_payment(cluster.members()).unwrap()).unwrap();
            let expected = outcome.to_bits().map(|passes| if passes { "pass" } else { "fail" });
            assert_eq!(RULES.map(|rule| &row[rule]), expected, "{row}");
        }
    }

    /// Returns the listing once it has at least `transaction_count` rows and none is pending.
    pub fn wait_for_listing(&self, transaction_count: usize) -> Vec<Value> {
        wait_until("every verdict is listed", || {
            let rows = self.run_command("verdicts").expect_rows();
            let is_final = rows.iter().all(|row| row["well_formed"] != "pending");
            (is_final && rows.len() >= transaction_count).then_some(rows)
        })
    }
}

impl std::ops::Deref for TestCluster {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let Ok(cluster) = LocalCluster::open(&self.get_path("cluster")) else { return };
        let result = cluster.stop_all_nodes();
        if !std::thread::panicking() {
            return result.unwrap();
        }
        for node in cluster.nodes() {
            let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(5)..].join("\n"));
        }
    }
}

/// A command in the background. Dropping it sends SIGTERM and waits for it.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    /// Starts `command` with its stdout in `stdout_file`.
    pub fn spawn(command: &mut Command, stdout_file: &Path) -> Self {
        let stdout = std::fs::File::create(stdout_file).unwrap();
        Self(command.stdin(Stdio::null()).stdout(stdout).spawn().unwrap())
    }

    /// Sends `signal` unless the process has exited, and returns its exit code.
    pub fn stop_process(&mut self, signal: rustix::process::Signal) -> Option<i32> {
        if self.0.try_wait().unwrap().is_none() {
            rustix::process::kill_process(rustix::process::Pid::from_child(&self.0), signal)
                .unwrap();
        }
        self.0.wait().unwrap().code()
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        self.stop_process(rustix::process::Signal::TERM);
    }
}

/// Polls `probe` until it returns a value, and panics with `condition` after [`TIMEOUT`].
#[track_caller]
pub fn wait_until<T>(condition: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {condition}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns a pacs.008 message from m01 to m02 with one transaction, whose UETR ends in `uetr_digit`.
pub fn format_pacs008(message_id: &str, uetr_digit: u8, amount: u8, date: &str) -> String {
    let [sender, receiver] = ["m01", "m02"].map(|name| {
        format!("<FinInstnId><ClrSysMmbId><MmbId>{name}</MmbId></ClrSysMmbId></FinInstnId>")
    });
    format!(
        "<FIToFICstmrCdtTrf><GrpHdr><MsgId>{message_id}</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr><CdtTrfTxInf>\
         <PmtId><InstrId>{message_id}</InstrId><EndToEndId>E</EndToEndId>\
         <UETR>174c245f-2682-4291-ad67-2a41e530cd2{uetr_digit}</UETR></PmtId>\
         <IntrBkSttlmAmt Ccy='EUR'>{amount}</IntrBkSttlmAmt><IntrBkSttlmDt>{date}</IntrBkSttlmDt>\
         <Dbtr><Nm>Knot</Nm></Dbtr><DbtrAgt>{sender}</DbtrAgt><CdtrAgt>{receiver}</CdtrAgt>\
         <Cdtr><Nm>Stilt</Nm></Cdtr></CdtTrfTxInf></FIToFICstmrCdtTrf>"
    )
}

/// Returns the values of `keys` in each of `rows`.
pub fn select_columns(rows: &[Value], keys: &[&str]) -> Vec<Vec<Value>> {
    rows.iter().map(|row| keys.iter().map(|&key| row[key].clone()).collect()).collect()
}
