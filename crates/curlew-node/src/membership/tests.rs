use curlew_messages::FirmId;
use curlew_messages::roster::RosterChange;

use super::*;

const GENESIS: &str = include_str!("../../../../fixtures/0.1.0/genesis.json");

#[test]
fn every_move_of_a_ledger_node_is_stored_for_all_users() {
    let directory = tempfile::tempdir().unwrap();
    let genesis_file = directory.path().join("genesis.json");
    fs::write(&genesis_file, GENESIS).unwrap();
    for ledger_address in ["first:1", "second:1"].map(String::from) {
        let stored = load_network(&genesis_file).unwrap();
        let (firm, consensus_address) = (FirmId(0), "first:2".into());
        let change = RosterChange::MoveLedgerNode { firm, ledger_address, consensus_address };
        let moved = stored.apply_changes(&[change]).unwrap();
        store_ledger_nodes(&moved, &stored, &genesis_file);
        assert_eq!(load_network(&genesis_file).unwrap().roster_id(), moved.roster_id());
    }
    let metadata = directory.path().join(ROSTER_FILE_NAME).metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o644);
}

#[test]
fn unreadable_roster_is_an_error_that_names_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let genesis_file = directory.path().join("genesis.json");
    fs::write(&genesis_file, GENESIS).unwrap();
    fs::create_dir(directory.path().join(ROSTER_FILE_NAME)).unwrap();
    assert!(load_network(&genesis_file).unwrap_err().to_string().ends_with("/roster"));
}
