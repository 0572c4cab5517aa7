//! Drives a ledger node's server in virtual time.

use std::sync::Arc;

use curlew_archiver::{Archiver, MemoryFiles, SegmentStore, SubjectIndex};
use curlew_crypto::Digest;
use curlew_ledger::server::{Archive, Server};
use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use futures::FutureExt;

use crate::ledger_host::{Executor, HostOutput, SimulatedHost};
use crate::scheduler::Input;
use crate::{FeedBehaviour, Simulation};

/// The server of a running ledger node.
pub(crate) struct ServerNode {
    pub server: Server<SimulatedHost>,
    pub archiver: Archiver,
    executor: Executor,
}

impl Simulation {
    pub(crate) fn start_ledger_node(&mut self, firm: FirmId) {
        let height = self.get_served_height(firm, self.blocks().len() as u64);
        let segments = {
            // Spans of 4 blocks give a short run several levels.
            let open = || SubjectIndex::open(Arc::<MemoryFiles>::default(), 4, Digest([firm.0; _]));
            let subjects =
                self.config.skips_logs.then(|| open().expect("files in memory never fail"));
            SegmentStore::with_subjects(self.get_segment_files(firm), subjects)
        };
        let host = SimulatedHost::new(self.consensus.chain.clone(), height);
        let host = Arc::new(host.with_segments(segments.clone()));
        let keystore = self.fixture.get_keystore(NodeId::Ledger(firm));
        let server = Server::new(firm, keystore, self.consensus.replica.audiences().clone(), host);
        let node = ServerNode {
            server,
            archiver: Archiver::new(firm, segments),
            executor: Executor::default(),
        };
        self.servers.insert(firm, node);
        self.start_scheduler(firm);
        self.start_witness(firm);
    }

    /// Returns the highest block that the running node of `firm` has certified.
    pub(crate) fn get_certified_height(&self, firm: FirmId) -> u64 {
        self.servers[&firm].server.host().get_height()
    }

    fn get_served_height(&self, firm: FirmId, height: u64) -> u64 {
        match self.config.faulty_ledger_nodes.get(&firm) {
            Some(FeedBehaviour::Stale) => height / 2,
            _ => height,
        }
    }

    pub(crate) fn handle_ledger_input(&mut self, firm: FirmId, input: Input) {
        if let Input::Ordering(input) = input {
            return self.handle_ordering_input(firm, input);
        }
        let behaviour = self.config.faulty_ledger_nodes.get(&firm).copied();
        if behaviour == Some(FeedBehaviour::Silent)
            || self.relay_input(NodeId::Ledger(firm), &input)
        {
            return;
        }
        let HostOutput { frames, witness_entries, .. } = self.run_server(firm, behaviour, &input);
        self.handle_witness_input(firm, &input, witness_entries);
        for (peer, mut frame) in frames {
            if let Some(behaviour) = behaviour {
                frame = self.falsify_reply(behaviour, &frame);
            }
            self.send_frame(NodeId::Ledger(firm), peer, frame);
        }
    }

    fn run_server(
        &mut self,
        firm: FirmId,
        behaviour: Option<FeedBehaviour>,
        input: &Input,
    ) -> HostOutput {
        self.run_with_mempool(firm, |simulation| {
            simulation.handle_server_input(firm, behaviour, input);
            if matches!(input, Input::BlockCertified(_)) {
                simulation.advance_archiver(firm);
            }
            let node =
                simulation.servers.get_mut(&firm).expect("only a running process gets input");
            node.executor.run_tasks(node.server.host())
        })
    }

    fn handle_server_input(
        &mut self,
        firm: FirmId,
        behaviour: Option<FeedBehaviour>,
        input: &Input,
    ) {
        let now_ms = self.get_local_time(NodeId::Ledger(firm));
        let served_height = match *input {
            Input::BlockCertified(height) => self.get_served_height(firm, height),
            _ => self.get_certified_height(firm),
        };
        let node = self.servers.get_mut(&firm).expect("only a running process gets input");
        let server = &mut node.server;
        match input {
            &Input::Connection(peer, is_connected) => {
                server.handle_connection(now_ms, peer, is_connected)
            }
            Input::Frame(peer, frame) => {
                let frame = match behaviour {
                    Some(behaviour) => behaviour.filter_request(frame.clone(), served_height),
                    None => Some(frame.clone()),
                };
                frame.inspect(|frame| server.handle_frame(now_ms, *peer, frame));
            }
            Input::BlockExecuted(announcements) => server.announce_block((**announcements).clone()),
            Input::BlockCertified(_) if server.host().raise_height(served_height) => {
                let confirmation = server.handle_height(now_ms, served_height);
                confirmation.now_or_never().expect("reads of the archive take no time");
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;
    use curlew_messages::AuditorId;
    use curlew_messages::entry::{Entry, EntryBody};
    use curlew_messages::message::Message;
    use curlew_messages::report::{Acknowledgement, Report};
    use curlew_messages::shards::{MAX_REPLICA_COUNT, ReplicaId};
    use curlew_rules::MemberId;

    use super::*;
    use crate::Config;

    #[test]
    fn witness_gets_no_evidence_that_the_mempool_rejects() {
        let mut simulation = Simulation::new(Config::new(0, 7));
        let (firm, auditor) = (FirmId(0), AuditorId(0));
        let mut witnessed_count = 0;
        // No block empties the mempool, and the time keeps the auditor within the server's quota.
        for batch in 0..1100 {
            simulation.scheduler.now_ms += 100;
            let (proof_root, indices) = (Digest([0; 32]), (0..1).collect());
            let acknowledgements = vec![Acknowledgement { batch, proof_root, indices }];
            let (disk_counter, votes) = Default::default();
            let report = Report { auditor, height: 0, disk_counter, acknowledgements, votes };
            let entry = simulation.fixture.sign_entry(EntryBody::Report(report));
            let input = Input::Frame(NodeId::Auditor(auditor), Message::Entry(&entry).to_frame());
            witnessed_count += simulation.run_server(firm, None, &input).witness_entries.len();
        }
        assert_eq!(witnessed_count, 1024, "a mempool admits 1024 entries of one client");
    }

    #[test]
    fn verified_report_validates_no_other_encoding_and_no_other_network() {
        let [own, other] = [7, 8].map(|count| crate::Fixture::new(&Config::new(0, count)));
        let (disk_counter, acknowledgements, votes) = Default::default();
        let report =
            Report { auditor: AuditorId(0), height: 1, disk_counter, acknowledgements, votes };
        let valid = own.sign_entry(EntryBody::Report(report));
        let mut forged = valid.to_vec();
        forged[valid.len() - 40] ^= 1;
        let entries = [forged.into(), valid];
        for (fixture, is_own) in [(&own, true), (&own, true), (&other, false), (&other, false)] {
            let bodies = Entry::authenticate_all(&fixture.network, &entries);
            assert_eq!(Vec::from_iter(bodies.iter().map(Option::is_some)), [false, is_own]);
        }
    }

    #[test]
    fn processes_of_one_member_share_the_limit_on_requests_in_progress() {
        let mut simulation = Simulation::new(Config::new(0, 7));
        let ServerNode { server, executor, .. } = simulation.servers.get_mut(&FirmId(0)).unwrap();
        let (members, request) = ([0, 1].map(MemberId), Message::GetPolicy { version: 1 });
        for member in members {
            for replica in ReplicaId::list(MAX_REPLICA_COUNT).cycle().take(1000) {
                server.handle_frame(0, NodeId::from_replica(member, replica), &request.to_frame());
            }
        }
        let replies = executor.run_tasks(server.host()).frames;
        for identity in members.map(NodeId::Gateway) {
            assert_eq!(replies.iter().filter(|it| it.0.to_identity() == identity).count(), 64);
        }
    }
}
