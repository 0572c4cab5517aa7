//! A rotation takes later payments away from a gateway's former keys, and breaks no earlier one.

use serde_json::Value;

use crate::advice::{assert_same_advice, run_advice_verify};
use crate::harness::{TestCluster, select_columns};

const CONFIG_FILE: &str = "cluster/nodes/m01/config.toml";

#[test]
fn payments_need_the_key_of_their_session_and_survive_rotations_and_an_empty_disk() {
    let cluster = TestCluster::start(1);
    let run_on_payment = |command: &str, (id, day): (&str, u8), amount: u8| {
        cluster
            .write_payments("p.csv", &[format!("{id},m01,m02,D1,C1,{amount},EUR,2027-01-0{day}")]);
        cluster.run_command(&format!("{command} p.csv"))
    };
    let mut sent = Vec::new();
    // The first date begins under the first key and the other under the second. Both end under the third.
    for payments in [&[("a", 7)][..], &[("b", 7), ("c", 8)], &[("d", 7), ("e", 8)]] {
        if !sent.is_empty() {
            cluster.run_command("gateway rotate-key m01").expect_success();
        }
        for &payment in payments {
            run_on_payment("submit", payment, 5).expect_success();
            sent.push((payment, run_on_payment("advice create", payment, 5).expect_json()));
        }
    }

    cluster.run_command("cluster stop m01").expect_success();
    std::fs::remove_dir_all(cluster.get_path("cluster/nodes/m01/data")).unwrap();
    cluster.run_command("cluster start m01 --disk-lost").expect_success();
    let expect_known = |(payment, advice): &(_, Value)| {
        assert_eq!(
            run_on_payment("submit", *payment, 5).expect_rows()[0]["position"],
            advice["position"]
        );
        run_on_payment("submit", *payment, 6).expect_error(&["other content"]);
        assert_same_advice(&run_on_payment("advice create", *payment, 5).expect_json(), advice);
    };
    for known in &sent {
        expect_known(known);
        run_advice_verify(&cluster, &known.1).expect_success();
    }
    for payment @ (_, day) in [("f", 7), ("g", 8)] {
        run_on_payment("submit --wait", payment, 5).expect_success();
        cluster.run_command(&format!("day close 2027-01-0{day}")).expect_success();
        let rows =
            cluster.run_command(&format!("day report 2027-01-0{day} --member m01")).expect_rows();
        assert_eq!(select_columns(&rows, &["daily_exposure"]), [["pass"]]);
    }

    // Without the second key, the first one can confirm no guess of the payments of that time.
    cluster.run_command("cluster stop m01").expect_success();
    let config = std::fs::read_to_string(cluster.get_path(CONFIG_FILE)).unwrap();
    cluster.write_file(CONFIG_FILE, config.replace("former_key_files", "# "));
    let start = cluster.run_command("cluster start m01");
    let lost_key = start.stderr.split_once("former key ").expect(&start.stderr).1[..64].to_owned();
    start.expect_error(&["former_key_files"]);
    let setting = format!("lost_keys = [\"{lost_key}\"] # ");
    cluster.write_file(CONFIG_FILE, config.replace("former_key_files", &setting));
    cluster.run_command("cluster start m01").expect_success();
    for command in ["submit", "advice create"] {
        run_on_payment(command, ("c", 8), 5).expect_error(&["other content"]);
    }
    for command in ["submit", "lookup", "void"] {
        run_on_payment(command, ("c", 8), 5).expect_error(&["lost key"]);
    }
    run_on_payment("advice create", ("e", 8), 5).expect_error(&["under any key"]);
    [&sent[0], &sent[3]].into_iter().for_each(expect_known);
}
