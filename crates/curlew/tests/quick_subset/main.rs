//! A quick subset of the scenarios, on small clusters.

#[cfg(feature = "byzantine")]
mod advices;

use curlew_devnet::cluster::Topology;
use curlew_faults::run::{RunOptions, run_scenarios};
use curlew_faults::scenarios::Scenario;
use tokio::sync::Mutex;

/// One cluster at a time fits on 2 cores.
static CLUSTER_LOCK: Mutex<()> = Mutex::const_new(());

async fn expect_clean_run(selection: &str, auditors_per_firm: usize) {
    expect_clean_run_with_firms(selection, 8, auditors_per_firm).await;
}

async fn expect_clean_run_with_firms(selection: &str, firm_count: usize, auditors_per_firm: usize) {
    let _lock = CLUSTER_LOCK.lock().await;
    let options = RunOptions {
        topology: Topology {
            firm_count,
            auditors_per_firm,
            member_count: 3,
            gateways_per_member: 1,
        },
        rate: 50.0,
        seed: 1,
        executable: env!("CARGO_BIN_EXE_curlew").into(),
        command_executable: env!("CARGO_BIN_EXE_curlew").into(),
        previous_executable: std::env::var_os("CURLEW_PREVIOUS_EXECUTABLE").map(Into::into),
        parent_directory: std::env::temp_dir(),
        keeps_failures: false,
    };
    let report = run_scenarios(&Scenario::select(selection).unwrap(), &options).await.unwrap();
    println!("{report}");
    assert!(report.failures.is_empty(), "{report}");
}

#[tokio::test]
async fn promises_hold_while_each_role_recovers_from_disk_corruption() {
    let selection =
        "auditor-recovery/torn-files,ledger-recovery/corrupt-all-files,gateway-recovery/old-disk";
    expect_clean_run(selection, 1).await;
}

#[tokio::test]
async fn unreachable_auditors_cause_refusal_and_erasure() {
    expect_clean_run("refusal", 1).await;
}

#[tokio::test]
async fn destroyed_firm_is_repaired_to_seven_holders() {
    expect_clean_run("churn/destroyed-firm", 2).await;
}

#[cfg(feature = "byzantine")]
#[tokio::test]
async fn promises_hold_with_a_lost_firm_and_with_colluding_liars() {
    expect_clean_run("firm-loss,collusion/equivocating-votes", 2).await;
}

#[cfg(feature = "byzantine")]
#[tokio::test]
async fn member_and_three_firms_of_liars_forge_no_pass() {
    expect_clean_run_with_firms("verifiers/withholder,verifiers/forged-pass", 10, 1).await;
}

/// Like the next test, it needs the `curlew` of a default build in `CURLEW_PREVIOUS_EXECUTABLE`.
#[cfg(feature = "next-protocol")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_upgrade_keeps_the_promises_through_faults_and_rollbacks() {
    expect_clean_run("upgrade/rolling", 2).await;
}

#[cfg(feature = "next-protocol")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_that_waits_counts_no_stopped_or_rolled_back_ledger_node() {
    expect_clean_run_with_firms("upgrade/stopped-attesters", 10, 1).await;
}

#[cfg(all(feature = "next-protocol", feature = "byzantine"))]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upgrade_that_is_unprepared_continues_and_one_that_diverges_halts_until_its_rollback() {
    let selection = "upgrade/unprepared,upgrade/divergent-result,upgrade/divergent-state,upgrade/divergent-replay";
    expect_clean_run_with_firms(selection, 12, 1).await;
}
