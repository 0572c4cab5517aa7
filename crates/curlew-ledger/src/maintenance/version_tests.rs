//! Runs a step of a new ledger under each released protocol version, for rules that no recorded block reaches.

use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::{Genesis, Network};

use super::{Context, MainPath, Services};
use crate::Ledger;

/// The policy in force.
pub(super) const POLICY: PolicyId = PolicyId { version: 2, digest: Digest([2; 32]) };
pub(super) const NEXT_POSITION: u64 = 1 << 30;

/// Returns the results of `step` under versions 2, 3 and 4, in a network of 10 firms with one auditor each.
pub(super) fn run_under_each_version<T>(
    step: impl Fn(&mut Services, &mut Context<'_>) -> T,
) -> [T; 3] {
    let text = include_str!("../../../../fixtures/0.3.0/genesis.json");
    [2, 3, 4].map(|version| {
        let genesis = Genesis { version, ..serde_json::from_str(text).unwrap() };
        let network = Network::new(genesis).unwrap();
        let mut state = Ledger::new(network.clone().into()).state;
        let main_path = MainPath {
            policy: Some(POLICY),
            next_position: NEXT_POSITION,
            ..state.describe_main_path(&network)
        };
        let mut result = None;
        state.maintenance.run_step(&main_path, |services, context| {
            result = Some(step(services, context));
        });
        result.unwrap()
    })
}
