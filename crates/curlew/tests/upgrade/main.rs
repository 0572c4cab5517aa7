//! Starts the clusters that earlier releases filled, in `fixtures/`, under the current executable.

mod address_lines;
mod api_identity;
mod converted_files;
mod earlier_marks;
mod fixture;
mod former_ids;
#[path = "../harness/mod.rs"]
mod harness;
mod history;
mod interruptions;
mod key_encodings;
mod lost_payments;
mod members;
mod release_0_2;
mod release_0_3;
mod release_0_4;
mod stored_records;
mod stuck_reaudits;
mod unnoticed_losses;
