//! Scenarios in which the nodes move from the previous release to the tested one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_client::api::Wait;
use curlew_devnet::cluster::monitoring::{Probe, check_probe};
use curlew_devnet::cluster::{Node, Role, stop_nodes};
use curlew_history::{Event, Fault};
use curlew_messages::ProtocolVersion;
use curlew_node::config::{AuditorConfig, GatewayConfig, LedgerConfig};
use curlew_operator::deployment::files::{read_toml, write_json, write_toml};
use curlew_rules::{MemberId, PaymentRecord};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{BASELINE_DURATION, FAULT_DURATION, daily};
use crate::proxy::ProxyGroup;
use crate::recorder::VERDICT_TIMEOUT;
use crate::testbed::{Testbed, is_running, read_counter, read_last_log_line, wait_until};

const NEXT_VERSION: u8 = ProtocolVersion::LATEST as u8;
const PREVIOUS_VERSION: u8 = NEXT_VERSION - 1;
/// How long the load runs after each restart.
const STEP_DURATION: Duration = Duration::from_millis(300);
/// The most refreshes that are requested until one has no later snapshot.
const MAX_REPLAY_ATTEMPT_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Release {
    Previous,
    Next,
}

/// Every firm and then every member installs the next release, with faults, jobs and rollbacks in between.
pub async fn run_rolling_upgrade(testbed: &mut Testbed) -> anyhow::Result<()> {
    use Release::{Next, Previous};

    let (firms, gateways) = (&list_firms(testbed)?, &testbed.list_nodes(Role::Gateway));
    let (lagging, other_gateways) = gateways.split_last().context("no member")?;
    let partition = redirect_firm(testbed, &firms[0]).await?;
    let (start_ms, mut balances) = (testbed.recorder.now_ms(), daily::Balances::new());

    testbed.begin_phase("  the firms install");
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    install_release(testbed, &firms[0], Next).await?;
    install_release(testbed, &firms[0], Previous).await?;
    let (first_half, second_half) = firms.split_at(firms.len() / 2);
    let command_line = testbed.command_line.clone();
    let refresh = command_line.run_command::<Value>("refresh --wait");
    tokio::try_join!(refresh, install_in_turn(testbed, first_half, Next))?;
    install_release(testbed, &other_gateways[..1], Next).await?;
    testbed.begin_phase("  a firm is killed");
    testbed.kill_nodes(&firms[1]).await?;
    testbed.expect_service(BASELINE_DURATION).await?;
    testbed.restart_nodes(&firms[1]).await?;
    testbed.begin_phase("  a firm is partitioned");
    testbed.open_outages(&firms[0], Fault::Unreachable);
    partition.set_cut(true);
    testbed.expect_service(FAULT_DURATION).await?;
    partition.set_cut(false);
    testbed.restart_nodes(&firms[0]).await?;
    testbed.begin_phase("  a day closes");
    daily::complete_day(testbed, 0, &mut balances).await?;
    testbed.begin_phase("  both releases reshare");
    expect_refresh(testbed).await?;
    testbed.begin_phase("  the other firms install");
    install_in_turn(testbed, second_half, Next).await?;

    testbed.begin_phase("  all roll back");
    install_release(testbed, &other_gateways[..1], Previous).await?;
    install_in_turn(testbed, &firms[..2], Previous).await?;
    expect_refusal(testbed, &format!("activate {NEXT_VERSION} --timeout 10"), "starts once")
        .await?;
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    expect_refusal(testbed, &format!("prepare {PREVIOUS_VERSION}"), "roll back").await?;
    install_in_turn(testbed, &firms[2..], Previous).await?;
    let status = run_protocol_command(testbed, &format!("prepare {PREVIOUS_VERSION}")).await?;
    ensure!(status["prepared_version"].is_null(), "the upgrade is not cancelled: {status}");

    testbed.begin_phase("  all firms but one install");
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    install_in_turn(testbed, &firms[1..], Next).await?;
    testbed.begin_phase("  activation");
    testbed.command_line.executable = get_executable(testbed, Next)?;
    let command_line = testbed.command_line.clone();
    command_line.run_command::<Value>("refresh").await?;
    testbed.open_outages(&firms[0], Fault::Crash);
    run_protocol_command(testbed, &format!("activate {NEXT_VERSION}")).await?;
    expect_exit(&firms[0], "upgrade required").await?;
    testbed.expect_service(BASELINE_DURATION).await?;
    install_release(testbed, &firms[0], Next).await?;
    expect_no_rollback(testbed, &firms[1]).await?;

    testbed.begin_phase("  the members install, and one lags");
    for release in [Next, Previous, Next] {
        install_release(testbed, &other_gateways[..1], release).await?;
    }
    install_release(testbed, &other_gateways[1..], Next).await?;
    let status = run_protocol_command(testbed, "status").await?;
    let expected = json!([NEXT_VERSION, PREVIOUS_VERSION, [lagging.name]]);
    let actual =
        json!([status["protocol_version"], status["member_version"], list_lagging(&status)]);
    ensure!(actual == expected, "the versions and lagging nodes are {actual}, expected {expected}");
    let last_member = MemberId(other_gateways.len() as u8);
    exchange_advice(testbed, MemberId(0), last_member).await?;
    exchange_advice(testbed, last_member, MemberId(0)).await?;
    daily::complete_day(testbed, 1, &mut balances).await?;

    testbed.begin_phase("  the version is required");
    let lagging = std::slice::from_ref(lagging);
    expect_refusal(testbed, &format!("require {NEXT_VERSION}"), &lagging[0].name).await?;
    let (version, policy) = testbed.get_reader().get_policy().await?;
    let event = Event::Policy { version: version + 1, content: policy.encode() };
    testbed.recorder.add_record(testbed.recorder.now_ms(), event);
    testbed.open_outages(lagging, Fault::Crash);
    run_protocol_command(testbed, &format!("require {NEXT_VERSION} --force")).await?;
    expect_exit(lagging, "upgrade required").await?;
    install_release(testbed, lagging, Next).await?;
    expect_no_rollback(testbed, &other_gateways[..1]).await?;
    testbed.expect_service(BASELINE_DURATION).await?;
    expect_decodable_frames(testbed.cluster.nodes()).await?;
    testbed.note_longest_gap(start_ms);
    testbed.proxies.push(partition);
    Ok(())
}

/// While an approved activation waits for two ledger nodes, an upgraded one stops and another is rolled back.
/// The upgrade of both lagging nodes must then start nothing.
pub async fn run_stopped_attesters(testbed: &mut Testbed) -> anyhow::Result<()> {
    let ledger_nodes = testbed.list_nodes(Role::Ledger);
    let [lagging, stopped, rolled_back] = [0..2, 2..3, 3..4].map(|it| &ledger_nodes[it]);
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    for firm in list_firms(testbed)? {
        let nodes = firm.into_iter().filter(|node| lagging.iter().all(|it| it.name != node.name));
        install_release(testbed, &Vec::from_iter(nodes), Release::Next).await?;
    }
    testbed.command_line.executable = get_executable(testbed, Release::Next)?;
    expect_refusal(testbed, &format!("activate {NEXT_VERSION} --timeout 10"), "starts once")
        .await?;
    install_release(testbed, rolled_back, Release::Previous).await?;
    testbed.kill_nodes(stopped).await?;
    for node in lagging.chunks(1) {
        install_release(testbed, node, Release::Next).await?;
    }
    testbed.expect_service(BASELINE_DURATION).await?;
    let version = &run_protocol_command(testbed, "status").await?["protocol_version"];
    ensure!(*version == PREVIOUS_VERSION, "version {version} has started without two ledger nodes");

    testbed.open_outages(rolled_back, Fault::Crash);
    testbed.restart_nodes(stopped).await?;
    expect_exit(rolled_back, "upgrade required").await?;
    testbed.cluster.set_executable(&rolled_back[0].name, &get_executable(testbed, Release::Next)?);
    testbed.restart_nodes(rolled_back).await?;
    expect_refusal(testbed, &format!("prepare {NEXT_VERSION}"), "do not roll back").await
}

/// All but f ledger nodes install the next release without a preparation, and one of them stops. Neither release
/// then has enough nodes to certify a block alone.
pub async fn run_unprepared_upgrade(testbed: &mut Testbed) -> anyhow::Result<()> {
    let ledger_nodes = testbed.list_nodes(Role::Ledger);
    let early = &ledger_nodes[testbed.fault_tolerance..];
    for node in early.chunks(1) {
        install_release(testbed, node, Release::Next).await?;
    }
    let problems = run_protocol_command(testbed, "status").await?["problems"].to_string();
    let expected = [&early[0].name, "curlew protocol prepare"];
    ensure!(expected.iter().all(|it| problems.contains(it)), "the problems are {problems}");
    testbed.kill_nodes(&early[..1]).await?;
    testbed.expect_service(BASELINE_DURATION).await?;
    testbed.restart_nodes(&early[..1]).await?;
    for node in early.chunks(1) {
        install_release(testbed, node, Release::Previous).await?;
    }
    Ok(())
}

/// The next release has the defect `behaviour` at f + 1 ledger nodes, which could certify their own result.
pub async fn run_divergence(testbed: &mut Testbed, behaviour: &str) -> anyhow::Result<()> {
    let ledger_nodes = testbed.list_nodes(Role::Ledger);
    let (diverging, others) = ledger_nodes.split_at(testbed.fault_tolerance + 1);
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    // A restart replays stored blocks, in which the refresh of an earlier scenario must not trigger the defect.
    let prepared_height = read_greatest_height(&ledger_nodes).await?;
    let behaviour = format!("{behaviour} {prepared_height}");
    for node in diverging {
        std::fs::write(node.data_directory().join("behaviour"), &behaviour)?;
        install_release(testbed, std::slice::from_ref(node), Release::Next).await?;
    }
    testbed.begin_outage("  halted");
    let stall =
        testbed.recorder.open_record(testbed.recorder.now_ms(), Event::Fault(Fault::LedgerStall));
    let command_line = testbed.command_line.clone();
    let refresh = tokio::spawn(async move { command_line.run_command::<Value>("refresh").await });
    let list_names = |nodes: &[Node]| Vec::from_iter(nodes.iter().map(|it| it.name.clone()));
    let status = wait_until(async || {
        let status = run_protocol_command(testbed, "status").await?;
        let actual = json!([0, 1].map(|index| &status["divergence"][index]["nodes"]));
        ensure!(actual == json!([others, diverging].map(list_names)), "the results are {actual}");
        Ok(status)
    })
    .await?;
    testbed.notes.push(format!("`curlew protocol status`: {}", status["problems"][0]));
    sleep(BASELINE_DURATION).await;
    let height = status["divergence"][0]["height"].as_u64().context("no height")?;
    ensure!(read_greatest_height(&ledger_nodes).await? < height, "block {height} is certified");
    for node in diverging {
        std::fs::remove_file(node.data_directory().join("behaviour"))?;
    }
    // The first rollback completes the quorum, so that node must return to the state of the others.
    let resuming_count = ledger_nodes.len() - testbed.fault_tolerance - others.len();
    install_release(testbed, &diverging[..resuming_count], Release::Previous).await?;
    testbed.recorder.close_record(stall);
    testbed.begin_phase("  resumed");
    install_release(testbed, &diverging[resuming_count..], Release::Previous).await?;
    refresh.await??;
    run_protocol_command(testbed, &format!("prepare {PREVIOUS_VERSION}")).await.map(drop)
}

/// f + 1 ledger nodes install a release that replays a stored block differently, and exit.
pub async fn run_divergent_replay(testbed: &mut Testbed) -> anyhow::Result<()> {
    let ledger_nodes = testbed.list_nodes(Role::Ledger);
    let diverging = &ledger_nodes[..=testbed.fault_tolerance];
    run_protocol_command(testbed, &format!("prepare {NEXT_VERSION}")).await?;
    testbed.begin_outage("  halted");
    // A start replays no block before the last snapshot of the node or its peers.
    for attempt in 1.. {
        let height = read_greatest_height(&ledger_nodes).await?;
        testbed.command_line.run_command::<Value>("refresh --wait").await?;
        if exits_on_replay(testbed, diverging, height).await? {
            break;
        }
        ensure!(attempt < MAX_REPLAY_ATTEMPT_COUNT, "no start replays the refresh");
        install_release(testbed, diverging, Release::Previous).await?;
    }
    expect_exit(diverging, "differs from the certified result").await?;

    // With f nodes down, every block needs the first node, and so does the next digest of the state.
    let (first, rest) = diverging.split_at(1);
    install_release(testbed, first, Release::Previous).await?;
    testbed.begin_phase("  resumed");
    let interval = ProtocolVersion::LATEST.config().state_digest_interval_blocks;
    let expected_height = read_greatest_height(first).await? + interval;
    wait_until(async || {
        let height = read_greatest_height(first).await?;
        ensure!(height > expected_height, "the height is {height}, expected {expected_height}");
        Ok(())
    })
    .await?;
    install_release(testbed, rest, Release::Previous).await?;
    run_protocol_command(testbed, &format!("prepare {PREVIOUS_VERSION}")).await.map(drop)
}

/// Restarts `nodes` with a release that diverges at a refresh above `height`. Returns whether all exit.
async fn exits_on_replay(
    testbed: &mut Testbed,
    nodes: &[Node],
    height: u64,
) -> anyhow::Result<bool> {
    stop_for_release(testbed, nodes, Release::Next)?;
    let paths = Vec::from_iter(nodes.iter().map(|node| node.data_directory().join("behaviour")));
    paths.iter().try_for_each(|path| std::fs::write(path, format!("divergent-result {height}")))?;
    // This fails if a node exits before its first probe.
    drop(testbed.cluster.spawn_nodes(nodes).await);
    let mut all_exit = true;
    for node in nodes {
        all_exit &= wait_until(async || match is_running(node)? {
            true => {
                check_probe(node.read_monitoring_address()?, Probe::Readiness).await.map(|()| false)
            }
            false => Ok(true),
        })
        .await?;
    }
    paths.iter().try_for_each(std::fs::remove_file)?;
    Ok(all_exit)
}

fn list_firms(testbed: &Testbed) -> anyhow::Result<Vec<Vec<Node>>> {
    let firms = testbed.cluster.genesis().firms.iter();
    firms.map(|firm| testbed.cluster.select_nodes(&[&firm.name])).collect()
}

fn list_lagging(status: &Value) -> Vec<&Value> {
    let nodes = status["nodes"].as_array().into_iter().flatten();
    nodes.filter(|node| node["lagging"] == true).map(|node| &node["name"]).collect()
}

fn get_executable(testbed: &Testbed, release: Release) -> anyhow::Result<PathBuf> {
    match release {
        Release::Previous => testbed.previous_executable.clone().context("no previous executable"),
        Release::Next => Ok(testbed.node_executable.clone()),
    }
}

async fn run_protocol_command(testbed: &Testbed, arguments: &str) -> anyhow::Result<Value> {
    testbed.command_line.run_command(&format!("protocol {arguments}")).await
}

/// A refresh must move transactions, and leave none stranded or unverified.
async fn expect_refresh(testbed: &Testbed) -> anyhow::Result<()> {
    let output = testbed.command_line.run_command::<Value>("refresh --wait").await?;
    let counts = ["moved", "stranded", "unverified"]
        .map(|name| output["campaigns"][0][format!("{name}_transactions")].as_u64());
    ensure!(matches!(counts, [Some(1..), Some(0), Some(0)]), "the refresh has ended as {output}");
    Ok(())
}

async fn expect_refusal(testbed: &Testbed, arguments: &str, expected: &str) -> anyhow::Result<()> {
    let error = run_protocol_command(testbed, arguments).await.err();
    let error = error.with_context(|| format!("`curlew protocol {arguments}` succeeded"))?;
    ensure!(error.to_string().contains(expected), "{error}; expected {expected:?}");
    Ok(())
}

/// Stops `nodes`, which run `release` from their next start on.
fn stop_for_release(testbed: &mut Testbed, nodes: &[Node], release: Release) -> anyhow::Result<()> {
    let executable = get_executable(testbed, release)?;
    nodes.iter().for_each(|node| testbed.cluster.set_executable(&node.name, &executable));
    testbed.open_outages(nodes, Fault::Crash);
    stop_nodes(nodes)
}

/// Restarts `nodes` with `release`, and expects service afterwards.
async fn install_release(
    testbed: &mut Testbed,
    nodes: &[Node],
    release: Release,
) -> anyhow::Result<()> {
    let install = async {
        expect_decodable_frames(nodes).await?;
        stop_for_release(testbed, nodes, release)?;
        testbed.restart_nodes(nodes).await?;
        testbed.expect_service(STEP_DURATION).await
    };
    install.await.with_context(|| format!("{release:?} release at {}", nodes[0].name))
}

async fn install_in_turn(
    testbed: &mut Testbed,
    firms: &[Vec<Node>],
    release: Release,
) -> anyhow::Result<()> {
    for firm in firms {
        install_release(testbed, firm, release).await?;
    }
    Ok(())
}

/// No node may have got a message that its release lacks.
async fn expect_decodable_frames(nodes: &[Node]) -> anyhow::Result<()> {
    for node in nodes.iter().filter(|node| is_running(node).is_ok_and(|it| it)) {
        let count = read_counter(std::slice::from_ref(node), "curlew_undecodable_frames_total");
        ensure!(count.await? == 0, "{} has received an undecodable frame", node.name);
    }
    Ok(())
}

async fn expect_exit(nodes: &[Node], expected: &str) -> anyhow::Result<()> {
    wait_until(async || {
        for node in nodes {
            let line = read_last_log_line(node);
            ensure!(!is_running(node)? && line.contains(expected), "{} logs: {line}", node.name);
        }
        Ok(())
    })
    .await
}

/// The previous release must refuse the data of `nodes`, and leave it to the next one.
async fn expect_no_rollback(testbed: &mut Testbed, nodes: &[Node]) -> anyhow::Result<()> {
    stop_for_release(testbed, nodes, Release::Previous)?;
    for node in nodes.chunks(1) {
        ensure!(testbed.cluster.start_nodes(node).await.is_err(), "{} starts", node[0].name);
    }
    expect_exit(nodes, "upgrade required").await?;
    install_release(testbed, nodes, Release::Next).await
}

async fn read_greatest_height(ledger_nodes: &[Node]) -> anyhow::Result<u64> {
    let mut height = 0;
    for node in ledger_nodes.chunks(1) {
        height = height.max(read_counter(node, "curlew_consensus_height").await?);
    }
    Ok(height)
}

/// Has `sender` pay `receiver`, which must accept the advice.
async fn exchange_advice(
    testbed: &Testbed,
    sender: MemberId,
    receiver: MemberId,
) -> anyhow::Result<()> {
    let [sending, receiving] =
        [sender, receiver].map(|it| &testbed.recorder.clients()[usize::from(it.0)]);
    let payment: PaymentRecord = serde_json::from_value(json!({
        "payment_id": "advised", "member": sending.get_member(), "counterparty": receiving.get_member(),
        "debtor": "D1", "creditor": "C1", "amount": "5.00", "currency": "EUR",
        "settlement_date": "2020-06-01",
    }))?;
    testbed.recorder.submit_records(sender.0.into(), vec![payment.clone()]).await?;
    sending.submit_payments([payment.clone()], Wait::Verdict, VERDICT_TIMEOUT).await?;
    let advice = sending.create_advice(&payment).await?;
    wait_until(async || Ok(receiving.verify_advice(&advice).await.map(drop)?)).await
}

/// Restarts all nodes so that every link between those of `firm` and the others passes a proxy.
async fn redirect_firm(testbed: &mut Testbed, firm: &[Node]) -> anyhow::Result<ProxyGroup> {
    let (nodes, mut proxies) = (testbed.cluster.nodes().to_vec(), ProxyGroup::default());
    testbed.recorder.pause_load().await?;
    stop_for_release(testbed, &nodes, Release::Previous)?;
    for is_inside in [true, false] {
        let mut genesis = testbed.cluster.genesis().clone();
        let is_across = |name: &String| (firm[0].firm.as_ref() == Some(name)) != is_inside;
        for auditor in &mut genesis.auditors {
            if is_across(&genesis.firms[usize::from(auditor.firm.0)].name) {
                proxies.redirect_address(&mut auditor.address).await?;
            }
        }
        for other in genesis.firms.iter_mut().filter(|it| is_across(&it.name)) {
            proxies.redirect_address(&mut other.ledger_address).await?;
            proxies.redirect_address(&mut other.consensus_address).await?;
        }
        for node in nodes.iter().filter(|node| (node.firm == firm[0].firm) == is_inside) {
            let genesis_file = node.directory.join("genesis.json");
            write_json(&genesis_file, &genesis)?;
            macro_rules! set_genesis_file {
                ($config:ty) => {{
                    let mut config: $config = read_toml(&node.config_file())?;
                    config.node.genesis_file = genesis_file;
                    write_toml(&node.config_file(), &config)?
                }};
            }
            match node.role {
                Role::Ledger => set_genesis_file!(LedgerConfig),
                Role::Auditor => set_genesis_file!(AuditorConfig),
                Role::Gateway => set_genesis_file!(GatewayConfig),
            }
        }
    }
    testbed.restart_nodes(&nodes).await?;
    testbed.recorder.resume_load();
    testbed.expect_service(STEP_DURATION).await.map(|()| proxies)
}
