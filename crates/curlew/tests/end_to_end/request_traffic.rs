//! What a member's commands and requests make its gateway send to other parties.
//!
//! A request is *silent* unless the security model declares it. The traffic of a declared one depends on no
//! receiver, amount or party. A timer can add frames to any trial, so each comparison is repeated, and counts
//! only the frames of every trial. Frames that the request causes are in every trial.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::process::Command;

use curlew_messages::codec;
use curlew_messages::message::Message;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::harness::{Execution, PAYMENT_HEADER, TestCluster, wait_until};
use crate::plain_client::PlainClient;
use crate::voids::{DATE, start_cluster};

const MEMBER_GUIDE: &str = include_str!("../../../../docs/guides/member-guide.md");
const PYTHON_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");
const SUBSCRIBE_TAG: &str = "tag=0 ";

/// The operations of which "What each request reveals" in docs/reference/security.md declares traffic.
const DECLARED_OPERATIONS: &[&str] = &[
    "get /metrics",
    "get /v1/certificates/{position}",
    "get /v1/holders",
    "get /v1/holders/{position}",
    "get /v1/overview",
    "get /v1/payments",
    "get /v1/policy/versions",
    "get /v1/reaudits/verdicts",
    "get /v1/verdicts",
    "get /v1/verdicts/stream",
    "post /v1/advice",
    "post /v1/payments/void",
    "post /v1/statements",
];

/// The commands of m01 that send nothing while the date is open, and after its cut-off.
const SILENT_COMMANDS: [&[&str]; 2] = [
    &[
        "check sent.csv",
        "check return.csv",
        "submit sent.csv --wait",
        "advice verify full.json --idempotency-key a",
        "advice verify compact.json --idempotency-key a",
        "lookup sent.csv --failed",
        "exposure DATE",
        "day report DATE",
        "policy show",
        "web",
    ],
    &["day totals DATE", "statement submit balances.csv --dry-run"],
];

/// The commands of m01 with declared traffic. Each runs for two files in turn.
const DECLARED_COMMANDS: &[&str] = &[
    "submit p.csv --wait",
    "verdicts --member m01 --date DATE --failed",
    "certificate --member m01 --date DATE --failed",
    "policy show --versions",
    "void p.csv",
];

/// The calls of the Python client that send nothing.
const PYTHON_CALLS: &str = r#"
import datetime, json, pathlib, sys, curlew_client
client = curlew_client.Client(pathlib.Path("cluster/clients/m01.toml"))
payments, day = json.load(open("sent.json")), datetime.date.fromisoformat(sys.argv[1])
client.check_payments(payments)
client.submit_payments(payments, as_of=client.get_next_position())
client.verify_advices(json.load(open("full.json")), "a")
client.look_up_payments(["a", "unknown"])
client.get_day_headroom(day)
client.get_day_report(day)
"#;

/// What a gateway has sent, apart from the renewals of its subscription to blocks.
#[derive(Debug, Default)]
struct Traffic {
    /// The ascending lengths of the frames, by the role of their recipient and their type.
    frames: BTreeMap<String, Vec<usize>>,
    /// The number of requests with an advice counter, which follow the wall clock.
    counter_count: usize,
}

impl Traffic {
    fn parse_log(log: &str) -> Self {
        let mut traffic = Self::default();
        for line in log.split_inclusive('\n').filter_map(|it| it.strip_suffix('\n')) {
            let kind = if let Some((_, frame)) = line.split_once("gateway_frames: peer=") {
                let (role, _) = frame.split_once('(').unwrap();
                let description = &frame[frame.find("tag=").unwrap()..];
                if description.starts_with(SUBSCRIBE_TAG) {
                    continue;
                }
                format!("{role} {description}")
            } else if let Some((_, request)) = line.split_once("ledger_requests: ") {
                let frame = hex::decode(request).unwrap();
                if let Ok(Message::SwapAdviceCounter(_) | Message::CollectCounter(_)) =
                    codec::decode(&frame)
                {
                    traffic.counter_count += 1;
                    continue;
                }
                format!("request tag={} length={}", frame[0], frame.len())
            } else {
                continue;
            };
            let (kind, length) = kind.split_once(" length=").unwrap();
            traffic.frames.entry(kind.into()).or_default().push(length.parse().unwrap());
        }
        traffic.frames.values_mut().for_each(|lengths| lengths.sort());
        traffic
    }
}

/// The least number of frames of each kind in any trial, for the kinds that every trial has.
#[derive(Default)]
struct MinimumCounts(Option<BTreeMap<String, usize>>);

impl MinimumCounts {
    fn add_trial(&mut self, Traffic { frames, .. }: &Traffic) -> &BTreeMap<String, usize> {
        let counts = self
            .0
            .get_or_insert_with(|| frames.keys().map(|it| (it.clone(), usize::MAX)).collect());
        counts.retain(|kind, count| {
            *count = frames.get(kind).map_or(0, Vec::len).min(*count);
            *count > 0
        });
        counts
    }
}

/// A cluster in which the gateways of m01 and of the idle m03 log what they send.
struct Fixture {
    cluster: TestCluster,
}

impl Fixture {
    fn start(options: &str) -> Self {
        let cluster = start_cluster(options);
        cluster.run_command("cluster stop m01 m03").expect_success();
        let mut start = cluster.build_cluster_command("cluster start m01 m03");
        let filter = "info,gateway_frames=trace,ledger_requests=trace";
        Execution::from_command(start.env("CURLEW_LOG", filter)).expect_success();
        Self { cluster }
    }

    fn run_as_member(&self, member: &str, command: &str) -> String {
        let command = command.replace("DATE", DATE);
        let arguments = format!("{command} --config cluster/clients/{member}.toml");
        self.cluster.run_offline(&arguments).expect_success()
    }

    /// Returns the traffic of m01 and of m03 during `action`.
    fn record_traffic(&self, action: impl FnOnce()) -> [Traffic; 2] {
        let read_logs = || {
            ["m01", "m03"].map(|member| {
                let path = self.cluster.get_path(format!("cluster/nodes/{member}/node.log"));
                fs::read_to_string(path).unwrap()
            })
        };
        // Waits for a later counter, so that the log has the frames from before it.
        let read_complete_logs = || {
            let length = read_logs()[0].len();
            let has_counter = |log: &str| Traffic::parse_log(&log[length..]).counter_count > 0;
            wait_until("m01 sends a counter", || Some(read_logs()).filter(|it| has_counter(&it[0])))
        };
        let start_logs = read_complete_logs();
        action();
        let logs = read_complete_logs();
        [0, 1].map(|index| Traffic::parse_log(&logs[index][start_logs[index].len()..]))
    }

    /// Checks that m01 sends only advice counters during `action`, and as many as the idle m03.
    fn assert_silent(&self, name: &str, action: impl Fn()) {
        let (mut counts, mut is_on_schedule) = (MinimumCounts::default(), false);
        wait_until(&format!("`{name}` has sent nothing"), || {
            let [actual, idle] = self.record_traffic(&action);
            println!("{name}: {actual:?}");
            // A counter can be in the interval of only one gateway, at each of its ends.
            is_on_schedule |= actual.counter_count.abs_diff(idle.counter_count) <= 2;
            (counts.add_trial(&actual).is_empty() && is_on_schedule).then_some(())
        });
    }
}

#[test]
fn every_command_of_the_member_guide_is_compared() {
    let commands = SILENT_COMMANDS.into_iter().flatten().chain(DECLARED_COMMANDS);
    // `receiver_privacy` compares the positions that `advice create` requests.
    let compared =
        BTreeSet::from_iter(commands.chain(&["advice create"]).map(|it| get_command_name(it)));
    let examples = MEMBER_GUIDE.split("curlew ").map(|it| it.split(['\n', '`']).next().unwrap());
    let names =
        BTreeSet::from_iter(examples.filter(|it| it.contains(" --config ")).map(get_command_name));
    assert_eq!(names, compared);
}

/// Returns the words of `command` before its first file, date or option.
fn get_command_name(command: &str) -> Vec<&str> {
    command.split(' ').take_while(|word| word.chars().all(|it| it.is_ascii_lowercase())).collect()
}

#[test]
fn undeclared_commands_and_requests_send_what_an_idle_gateway_sends() {
    let fixture = Fixture::start("");
    let (cluster, runtime) = (&fixture.cluster, Runtime::new().unwrap());
    let format_row = |id: &str, members: &str| format!("{id},{members},D1,C1,9,EUR,{DATE}");
    cluster.write_payments("sent.csv", &[format_row("a", "m01,m02")]);
    fixture.run_as_member("m01", "submit sent.csv --wait");
    for (id, option) in [("full", ""), ("compact", "--compact")] {
        cluster.write_payments("received.csv", &[format_row(id, "m02,m01")]);
        fixture.run_as_member("m02", "submit received.csv --wait");
        let advices =
            fixture.run_as_member("m02", &format!("advice create received.csv --all {option}"));
        cluster.write_file(&format!("{id}.json"), advices);
    }
    let payments = cluster.run_offline("validate sent.csv --output json").expect_json();
    let row = format_row("r", "m01,m02");
    cluster.write_file("return.csv", format!("{PAYMENT_HEADER},original_payment_id\n{row},full\n"));
    cluster.write_balances("balances.csv", &[format!("m01,EUR,{DATE},0,9")]);

    // Each trial is a first presentation, which a retry would not show.
    let (ids, mut counts) = (Cell::new(0), MinimumCounts::default());
    wait_until("a first verification has sent nothing", || {
        cluster.write_payments(
            "new.csv",
            &[format_row(&ids.replace(ids.get() + 1).to_string(), "m02,m01")],
        );
        fixture.run_as_member("m02", "submit new.csv --wait");
        cluster.write_file("new.json", fixture.run_as_member("m02", "advice create new.csv"));
        let [traffic, _] =
            fixture.record_traffic(|| drop(fixture.run_as_member("m01", "advice verify new.json")));
        counts.add_trial(&traffic).is_empty().then_some(())
    });
    fixture.run_as_member("m01", "advice verify full.json --idempotency-key a");
    wait_until("a checkpoint has the payment", || {
        let command = format!("exposure {DATE} --config cluster/clients/m01.toml");
        (cluster.run_offline(&command).exit_code == Some(0)).then_some(())
    });
    let assert_silent_command = |command: &&str| {
        fixture.assert_silent(command, || drop(fixture.run_as_member("m01", command)));
    };
    SILENT_COMMANDS[0].iter().for_each(assert_silent_command);
    cluster.write_payments("invalid.csv", &[format_row("b", "m01,m99")]);
    fixture.assert_silent("submit invalid.csv", || {
        cluster
            .run_offline("submit invalid.csv --config cluster/clients/m01.toml")
            .expect_error(&["counterparty"]);
    });
    cluster.run_command(&format!("day cut-off {DATE}")).expect_success();
    wait_until("the totals are fixed", || {
        let command = format!("day totals {DATE} --config cluster/clients/m01.toml");
        (cluster.run_offline(&command).exit_code == Some(0)).then_some(())
    });
    SILENT_COMMANDS[1].iter().for_each(assert_silent_command);

    // The clients send only these operations. A new one must be silent or declared.
    let client = PlainClient::new(cluster, "m01", reqwest::Client::builder());
    let (_, description) = runtime.block_on(client.send_request(0, "/openapi.json", None)).unwrap();
    let advices: Value =
        serde_json::from_slice(&fs::read(cluster.get_path("full.json")).unwrap()).unwrap();
    let statement = json!({"member": "m01", "currency": "EUR", "settlement_date": DATE,
        "opening_balance": "0", "closing_balance": "1"});
    for (path, item) in description["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys() {
            let operation = format!("{method} {path}");
            if DECLARED_OPERATIONS.contains(&&*operation) {
                continue;
            }
            let (query, body) = match &**path {
                "/v1/advice/verify" => ("?idempotency_key=a", &advices),
                "/v1/days/{date}/certificate" => ("?member=m01&currency=EUR", &Value::Null),
                "/v1/reaudits/certificate" => {
                    ("?position=1&rule=sanctions&policy_version=1", &Value::Null)
                }
                "/v1/payments/lookup" => ("", &json!(["a", "unknown"])),
                "/v1/statements/check" => ("", &statement),
                "/v1/viewer-tokens" => ("?valid_seconds=60", &Value::Null),
                _ => ("", &payments),
            };
            let target = path.replace("{date}", DATE) + query;
            fixture.assert_silent(&operation, || {
                let request = client.fetch_bytes(0, &target, (method == "post").then_some(body));
                let (status, response) = runtime.block_on(request).unwrap();
                assert_ne!(status, 400, "{operation}: {}", String::from_utf8_lossy(&response));
            });
        }
    }
}

#[test]
#[ignore = "needs Python; .ci/run runs it"]
fn python_client_sends_what_an_idle_gateway_sends_for_undeclared_requests() {
    let fixture = Fixture::start("");
    let cluster = &fixture.cluster;
    for (file, sender, receiver) in [("sent.csv", "m01", "m02"), ("received.csv", "m02", "m01")] {
        cluster.write_payments(file, &[format!("a,{sender},{receiver},D1,C1,9,EUR,{DATE}")]);
        fixture.run_as_member(sender, &format!("submit {file} --wait"));
    }
    cluster
        .write_file("full.json", fixture.run_as_member("m02", "advice create received.csv --all"));
    cluster.write_file(
        "sent.json",
        cluster.run_offline("validate sent.csv --output json").expect_success(),
    );
    fixture.assert_silent("the Python client", || {
        let mut command = Command::new("python3");
        command.args(["-B", "-c", PYTHON_CALLS, DATE]).env("PYTHONPATH", PYTHON_DIRECTORY);
        Execution::from_command(command.current_dir(cluster.get_path(""))).expect_success();
    });
}

#[test]
fn traffic_of_declared_commands_depends_on_no_receiver_amount_or_party() {
    let (fixture, ids) = (Fixture::start("--voidable --void-window 30s"), Cell::new(1000));
    let variants = ["m02,D1,C1,0.01", "m03,DE89370400440532013000,529900T8BM49AURSDO55,99.99"];
    for command in DECLARED_COMMANDS {
        let [mut first_counts, mut second_counts] = [(); 2].map(|()| MinimumCounts::default());
        let mut kinds_of_equal_lengths = BTreeSet::new();
        wait_until(&format!("`{command}` has sent the same frames for both files"), || {
            let [first, second] = variants.map(|fields| {
                let id = ids.replace(ids.get() + 1);
                fixture.cluster.write_payments("p.csv", &[format!("{id},m01,{fields},EUR,{DATE}")]);
                if !command.starts_with("submit") {
                    fixture.run_as_member("m01", "submit p.csv --wait");
                }
                let [traffic, _] =
                    fixture.record_traffic(|| drop(fixture.run_as_member("m01", command)));
                traffic
            });
            println!("{command}: {first:?}, {second:?}");
            let equal = first.frames.iter().filter(|it| second.frames.get(it.0) == Some(it.1));
            kinds_of_equal_lengths.extend(equal.map(|it| it.0.clone()));
            let counts = first_counts.add_trial(&first);
            assert!(!counts.is_empty(), "the trace lacks the frames of `{command}`");
            let has_equal_lengths = counts.keys().all(|it| kinds_of_equal_lengths.contains(it));
            (counts == second_counts.add_trial(&second) && has_equal_lengths).then_some(())
        });
    }
}
