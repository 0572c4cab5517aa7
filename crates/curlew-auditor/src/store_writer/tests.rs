use curlew_crypto::SoftwareKeystore;
use curlew_messages::genesis::AuditorId;
use curlew_store::ShareStore;

use super::*;

fn open_writer(directory: &tempfile::TempDir) -> (StoreWriter<ShareStore>, Vec<u64>) {
    let keystore = SoftwareKeystore::from_seed(&[1; 32].into());
    let (store, recovery) = ShareStore::open(directory, &keystore, AuditorId(0)).unwrap();
    (StoreWriter::new(store), recovery.open_items.iter().map(|&(batch, _)| batch).collect())
}

fn create_put(batch: u64) -> StoreRequest {
    StoreRequest { commands: vec![(batch, StoreCommand::Put(vec![7]))], ..StoreRequest::default() }
}

#[test]
fn batches_and_counters_are_reported_only_after_their_commit() {
    let directory = tempfile::tempdir().unwrap();
    let (mut writer, _) = open_writer(&directory);
    let initial_counter = writer.store().get_counter();
    let recorded_finding = Some(DiskFinding::Start(initial_counter));
    writer.handle_request(StoreRequest { recorded_finding, ..create_put(1) }).unwrap();
    writer.handle_request(StoreRequest { staged_jobs: vec![JobId(9)], ..create_put(2) }).unwrap();
    assert!(writer.poll_completions().is_empty() && writer.poll_job_inputs().is_empty());

    writer.finish_group().unwrap();
    let [StoreCompletion::Committed(batches, counter)] = &writer.poll_completions()[..] else {
        panic!("expected one commit for the group");
    };
    assert_eq!((&batches[..], counter.count), (&[1, 2][..], initial_counter.count + 1));
    assert!(
        matches!(&writer.poll_job_inputs()[..], [MaintenanceInput::DiskCounter(JobId(9), it)] if it == counter)
    );
    drop(writer);
    let (writer, durable_batches) = open_writer(&directory);
    assert_eq!((&durable_batches, &writer.store().get_counter()), (batches, counter));
}

#[test]
fn counter_does_not_advance_before_the_ledger_has_checked_it() {
    let directory = tempfile::tempdir().unwrap();
    let (mut writer, _) = open_writer(&directory);
    writer.handle_request(create_put(1)).unwrap();
    writer.finish_group().unwrap();
    assert_eq!(writer.store().get_counter(), DiskCounter::default());
}
