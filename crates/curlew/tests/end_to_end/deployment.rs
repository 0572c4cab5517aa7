//! A network in which each firm and member has only its own directory and the public parts.

use curlew::cluster::PortReservation;
use serde_json::{Value, json};

use crate::harness::{BackgroundProcess, RULES, Workspace, select_columns, wait_until};

const FIRMS: [&str; 10] = ["f01", "f02", "f03", "f04", "f05", "f06", "f07", "f08", "f09", "f10"];
const MEMBERS: [&str; 3] = ["m01", "m02", "m03"];

/// Creates every party's directory with ports from `first_port`, and `genesis.json`.
fn initialize_parties(workspace: &Workspace, first_port: u16) {
    let mut ports = first_port..;
    let mut take_ports = |count: usize| ports.nth(count - 1).unwrap() + 1 - count as u16;
    for firm in FIRMS {
        let (ledger_port, auditor_port) = (take_ports(3), take_ports(2));
        let nodes = format!("--ledger localhost:{ledger_port} --auditor 127.0.0.1:{auditor_port}");
        let arguments = format!("init firm {firm} --directory {firm} --listen-ip 127.0.0.1");
        workspace.run_offline(&format!("{arguments} {nodes} --data-root data")).expect_success();
    }
    for member in MEMBERS {
        let arguments = format!("init member {member} --directory {member} --listen-ip 127.0.0.1");
        let gateway = format!("--gateway 127.0.0.1:{}", take_ports(2));
        workspace.run_offline(&format!("{arguments} {gateway}")).expect_success();
    }
    let arguments = format_assemble_arguments(list_parties());
    workspace.write_file("genesis.json", workspace.run_offline(&arguments).expect_success());
}

fn list_parties() -> impl DoubleEndedIterator<Item = &'static str> {
    FIRMS.into_iter().chain(MEMBERS)
}

fn format_assemble_arguments<'a>(parties: impl Iterator<Item = &'a str>) -> String {
    parties.fold("genesis assemble".into(), |text, party| format!("{text} {party}/public.json"))
}

#[test]
fn separately_initialized_parties_audit_payments_and_change_the_roster() {
    let workspace = Workspace::create();
    let reservation = PortReservation::allocate(5 * FIRMS.len() + 2 * MEMBERS.len() + 9).unwrap();
    initialize_parties(&workspace, reservation.list_addresses().next().unwrap().port());
    for party in list_parties() {
        let arguments = format!("genesis install genesis.json --directory {party}");
        workspace.run_offline(&arguments).expect_success();
    }
    let spawn = |arguments: String| {
        let mut command = workspace.build_command(&arguments);
        BackgroundProcess::spawn(command.env("CURLEW_LOG", "error"), "/dev/null".as_ref())
    };
    let firm_nodes = FIRMS.into_iter().flat_map(|firm| {
        [("ledger", firm, format!("{firm}-ledger")), ("auditor", firm, format!("{firm}-a1"))]
    });
    let mut nodes: Vec<_> = firm_nodes
        .chain(MEMBERS.map(|member| ("gateway", member, member.into())))
        .map(|(role, party, node)| format!("{role} run --config {party}/nodes/{node}/config.toml"))
        .map(spawn)
        .collect();

    // A submission waits for a gateway that has no policy yet.
    let client = "--config m02/clients/m02.toml --output json";
    let payments = [
        "ordinary,m02,m01,XEXPFRPP,XIMPDEFF,10.00,EUR,2027-01-08",
        "above-limit,m02,m01,XEXPFRPP,XIMPDEFF,100000.01,EUR,2027-01-08",
        "listed,m02,m03,XEXPFRPP,XBLKGB2L,10.00,EUR,2027-01-08",
    ];
    workspace.write_payments("payments.csv", &payments);
    wait_until("the gateway answers", || {
        let execution =
            workspace.run_offline(&format!("submit payments.csv --timeout 0.1 {client}"));
        assert_eq!(execution.exit_code, Some(1));
        execution.stderr.contains("waiting for up to 100ms").then_some(())
    });
    let mut early_submission = spawn(format!("submit payments.csv --timeout 180 {client}"));

    workspace.write_file("limits.csv", include_str!("../../../../examples/limits.csv"));
    workspace.write_file("sanctions.txt", "XBLKGB2L\n");
    let approvals = FIRMS.map(|firm| {
        let parts = "--limits limits.csv --sanctions sanctions.txt --timeout 180";
        spawn(format!("policy set {parts} --config {firm}/operators/{firm}.toml"))
    });
    for mut approval in approvals {
        assert!(approval.0.wait().unwrap().success());
    }

    assert!(early_submission.0.wait().unwrap().success());
    let rows = workspace.run_offline(&format!("submit payments.csv --wait {client}")).expect_rows();
    let expected = [["pass", "pass", "pass"], ["pass", "fail", "pass"], ["pass", "pass", "fail"]];
    assert_eq!(select_columns(&rows, &RULES), expected);

    assert!(workspace.get_path("data/f01-a1/shares").exists());

    let all_clients = MEMBERS.map(|member| format!("--config {member}/clients/{member}.toml"));
    let arguments = format!("bench --rate 30 --duration 1 {}", all_clients.join(" "));
    let report = workspace.run_offline(&arguments).expect_json();
    assert_eq!(report["audited"], 30);

    let arguments = format!("certificate {} {client}", rows[2]["position"]);
    workspace.write_file("certificate.json", workspace.run_offline(&arguments).expect_success());
    workspace.run_offline("verify certificate.json --genesis m03/genesis.json").expect_success();

    let port = reservation.list_addresses().last().unwrap().port() - 1;
    let arguments = "init auditor f01-b --directory f01 --listen-ip 127.0.0.1";
    workspace.run_offline(&format!("{arguments} --address 127.0.0.1:{port}")).expect_success();
    let _joiner = spawn("auditor run --config f01/nodes/f01-b/config.toml".into());
    let format_replacement = |firm: &str| {
        let options = format!("--config {firm}/operators/{firm}.toml --wait --timeout 180");
        format!("auditor replace f01-a1 --part f01/nodes/f01-b/public.json {options}")
    };
    let (quorum, late_firms) = FIRMS.split_at(7);
    let approvals: Vec<_> = quorum.iter().map(|firm| spawn(format_replacement(firm))).collect();
    for mut approval in approvals {
        assert!(approval.0.wait().unwrap().success());
    }
    workspace.run_offline(&format_replacement(late_firms[0])).expect_success();
    // The retired auditor exits by itself, with a status after which systemd does not restart it.
    assert!(nodes[1].0.wait().unwrap().success());
    workspace
        .run_offline("firm remove f01 --config f02/operators/f02.toml")
        .expect_error(&["would refuse", "9 firms would remain"]);

    let approve = |firms: &[&str], command: &str| {
        let options = |firm| format!("--config {firm}/operators/{firm}.toml --wait --timeout 180");
        let approvals: Vec<_> =
            firms.iter().map(|firm| spawn(format!("{command} {}", options(firm)))).collect();
        approvals
            .into_iter()
            .for_each(|mut it| assert!(it.0.wait().unwrap().success(), "{command}"));
    };
    approve(quorum, "refresh");
    approve(late_firms, "refresh");
    let arguments = "status --config f02/operators/f02.toml --output json";
    let status = workspace.run_offline(arguments).expect_json();
    assert_eq!(status["pending_motions"], serde_json::json!([]));

    let arguments = "init member bank-d --directory bank-d --listen-ip 127.0.0.1";
    workspace
        .run_offline(&format!("{arguments} --gateway 127.0.0.1:{}", port - 7))
        .expect_success();
    workspace
        .run_offline("genesis install genesis.json --directory bank-d --join")
        .expect_success();
    nodes.push(spawn("gateway run --config bank-d/nodes/bank-d/config.toml".into()));
    for command in
        ["member add --part bank-d/public.json --first-date 2027-01-08", "member remove m03"]
    {
        approve(quorum, command);
        approve(late_firms, command);
    }
    let payments = ["m01", "m03"].map(|it| format!("{it},bank-d,{it},D,C,1.00,EUR,2027-01-08"));
    workspace.write_payments("joiner.csv", &payments);
    let arguments = "submit joiner.csv --wait --config bank-d/clients/bank-d.toml --output json";
    let rows = wait_until("the new gateway has learned of its admission", || {
        let execution = workspace.run_offline(arguments);
        (execution.exit_code == Some(0)).then(|| execution.expect_rows())
    });
    assert_eq!(select_columns(&rows, &["status"]), [["accepted"]; 2]);
    let arguments = "member list --config f01/operators/f01.toml --output json";
    let leaver = workspace.run_offline(arguments).expect_rows().remove(2);
    assert!(
        leaver["status"] == "leaving" && leaver["last_settlement_date"].is_string(),
        "{leaver}"
    );

    let addresses = format!("--ledger 127.0.0.1:{} --auditor 127.0.0.1:{}", port - 5, port - 2);
    workspace
        .run_offline(&format!("init firm f11 --directory f11 --listen-ip 127.0.0.1 {addresses}"))
        .expect_success();
    workspace.run_offline("genesis install genesis.json --directory f11 --join").expect_success();
    nodes.push(spawn("ledger run --config f11/nodes/f11-ledger/config.toml".into()));
    nodes.push(spawn("auditor run --config f11/nodes/f11-a1/config.toml".into()));
    approve(quorum, "firm add --part f11/public.json");
    approve(late_firms, "firm add --part f11/public.json");

    // The quorum is now 8 firms, and the new one is among them.
    let keys =
        workspace.run_offline("init key f01/nodes/f01-ledger/new.key --ledger").expect_success();
    let keys = keys.replacen('\n', " --consensus-key ", 1);
    approve(&[quorum, &["f11"]].concat(), &format!("firm rotate-keys f01 --ledger-key {keys}"));
    nodes[0].stop_process(rustix::process::Signal::TERM);
    let directory = workspace.get_path("f01/nodes/f01-ledger");
    std::fs::rename(directory.join("new.key"), directory.join("node.key")).unwrap();
    nodes[0] = spawn("ledger run --config f01/nodes/f01-ledger/config.toml".into());
    // Without three other ledger nodes, a block needs the new and the rotated one.
    drop([6, 4, 2].map(|index| nodes.remove(index)));
    workspace
        .write_payments("later.csv", &["later,m02,m01,XEXPFRPP,XIMPDEFF,10.00,EUR,2027-01-08"]);
    let rows = workspace.run_offline(&format!("submit later.csv --wait {client}")).expect_rows();
    assert_eq!(select_columns(&rows, &RULES), [["pass"; 3]]);
    workspace.run_offline("verify certificate.json --genesis f11/genesis.json").expect_success();
}

#[test]
fn genesis_depends_only_on_the_set_of_public_parts() {
    let workspace = Workspace::create();
    initialize_parties(&workspace, 7100);
    let reversed = workspace.run_offline(&format_assemble_arguments(list_parties().rev()));
    let expected = std::fs::read_to_string(workspace.get_path("genesis.json")).unwrap();
    assert_eq!(reversed.expect_success(), expected);

    let arguments = format_assemble_arguments(list_parties().skip(1));
    workspace.run_offline(&arguments).expect_error(&["9 firms, expected at least 10"]);
    let arguments = format_assemble_arguments(list_parties().chain(["m01"]));
    workspace.run_offline(&arguments).expect_error(&["m01 appears twice"]);
    workspace.run_offline("genesis assemble genesis.json").expect_error(&["public part"]);
}

#[test]
fn install_accepts_only_the_published_part_and_the_same_network() {
    let workspace = Workspace::create();
    initialize_parties(&workspace, 7100);
    let install_changed = |pointer: &str, value: Value| {
        let content = std::fs::read(workspace.get_path("genesis.json")).unwrap();
        let mut genesis: Value = serde_json::from_slice(&content).unwrap();
        *genesis.pointer_mut(pointer).unwrap() = value;
        workspace.write_file("changed.json", genesis.to_string());
        workspace.run_offline("genesis install changed.json --directory f01 --output json")
    };
    install_changed("/firms/0/name", json!("f00")).expect_error(&["does not list f01"]);
    install_changed("/auditors/0/public_key", json!("11".repeat(32)))
        .expect_error(&["other nodes, keys or addresses for f01"]);
    assert!(!workspace.get_path("f01/genesis.json").exists());

    let first = install_changed("/auditors/1/address", json!("first.example:1")).expect_json();
    let moved = install_changed("/auditors/1/address", json!("moved.example:1")).expect_json();
    assert_eq!(moved["network_id"], first["network_id"]);
    assert_eq!(install_changed("/auditors/0/address", json!("own.example:1")).expect_json(), moved);
    install_changed("/members/0/name", json!("m00")).expect_error(&["network id"]);
}

#[test]
fn init_refuses_bad_input_and_keeps_existing_credentials() {
    let workspace = Workspace::create();
    workspace
        .run_offline("init firm f01 --directory f01 --ledger host:7100 --auditor host:7102")
        .expect_error(&["two nodes use host:7102"]);
    assert!(!workspace.get_path("f01").exists());
    let execution = workspace.run_offline("init member ../m01 --directory m01 --gateway host:1");
    assert_eq!(execution.exit_code, Some(2));

    let arguments = "init member m01 --directory m01 --gateway host:8443";
    let read_token = || std::fs::read(workspace.get_path("m01/clients/m01.token")).unwrap();
    workspace.run_offline(arguments).expect_success();
    let token = read_token();
    workspace.run_offline(arguments).expect_error(&["public.json exists"]);
    assert_eq!(read_token(), token);
}
