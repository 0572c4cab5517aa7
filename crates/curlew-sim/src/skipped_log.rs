//! Does for a gateway with a skipped log what its process does beside the state machine. It reaches the ledger
//! nodes without delay.

use std::collections::BTreeSet;

use curlew_gateway::Request;
use curlew_indexer::backfill::complete_range;
use curlew_indexer::index::Index;
use curlew_indexer::skipped_log::SkippedLog;
use curlew_indexer::subjects::{ChunkReplies, Subject};
use curlew_messages::NodeId;
use curlew_rules::MemberId;
use curlew_segments::History;

use crate::Simulation;

/// The time between two chunks of a background import.
const CHUNK_INTERVAL_MS: u64 = 400;

impl Simulation {
    /// Whether the first gateway of `member` has yet to import a part of its log.
    pub fn has_unimported_log(&self, member: MemberId) -> bool {
        self.get_unimported_log(NodeId::Gateway(member)).is_some()
    }

    /// Holds the background import of the first gateway of `member` for `duration_ms`.
    pub fn delay_log_import(&mut self, member: MemberId, duration_ms: u64) {
        self.get_gateway_node(NodeId::Gateway(member)).import_due_ms = self.now_ms() + duration_ms;
    }

    /// Copies the batches from the floor on that the first gateway of `member` lacks, as its process does after an
    /// import.
    pub fn backfill_batches(&self, member: MemberId) {
        let index = self.gateways[&NodeId::Gateway(member)].get_index();
        let coverage = index.get_coverage().expect("the index is valid");
        let Some(latest) = coverage.latest else { return };
        let history = History { header: latest.header, source: self.get_all_segments() };
        let positions = coverage.get_floor().position.max(1)..coverage.get_first_position();
        complete_range(&index, &history, positions).expect("the segments have the batches");
    }

    /// Looks up the subjects of `request`. Byzantine ledger nodes answer first, and name no chunk.
    pub(crate) fn resolve_subjects(&self, gateway: NodeId, request: &Request) {
        let Some((index, member, log, history)) = self.get_unimported_log(gateway) else { return };
        let mut subjects: BTreeSet<_> = match request {
            Request::SubmitPayments(payments) => {
                payments.iter().map(|it| it.get_subject()).collect()
            }
            Request::SubmitStatements(statements, _) => (statements.iter())
                .map(|it| Subject::from_statement(it.settlement_date, it.currency))
                .collect(),
            Request::FindPayment(id_tag) => [Subject(*id_tag)].into(),
            Request::VoidPayments(id_tags) => id_tags.iter().copied().map(Subject).collect(),
            _ => return,
        };
        log.retain_unresolved(&index, &mut subjects).expect("the index is valid");
        let (query, mut replies) =
            (log.create_query(&Vec::from_iter(subjects)), ChunkReplies::default());
        let lies = self.config.faulty_ledger_nodes.keys().map(|&firm| (firm, Vec::new()));
        let honest =
            self.servers.keys().filter(|&&it| !self.config.is_byzantine(NodeId::Ledger(it)));
        let answers = honest.filter_map(|&firm| {
            Some((firm, self.get_segment_store(firm).find_chunks(gateway, &query)?))
        });
        let mut all = lies.chain(answers);
        if let Some(heights) =
            all.find_map(|(firm, it)| replies.add_reply(self.network(), firm, it))
        {
            SkippedLog::store_lookups(&index, member, &history, &query, &heights)
                .expect("the segments have the chunks");
        }
    }

    pub(crate) fn advance_log_import(&mut self, gateway: NodeId) {
        if self.gateways[&gateway].import_due_ms <= self.now_ms()
            && let Some((index, member, log, history)) = self.get_unimported_log(gateway)
        {
            log.import_chunks(&index, member, &history, 1).expect("the segments have the log");
            self.get_gateway_node(gateway).import_due_ms = self.now_ms() + CHUNK_INTERVAL_MS;
        }
    }

    fn get_unimported_log(
        &self,
        gateway: NodeId,
    ) -> Option<(Index, MemberId, SkippedLog, History)> {
        self.config.skips_logs.then_some(())?;
        let index = self.gateways[&gateway].get_index();
        let log = index.get_unimported_log().expect("the index is valid")?;
        let header = index.get_coverage().expect("the index is valid").latest?.header;
        Some((
            index,
            gateway.as_replica()?.0,
            log,
            History { header, source: self.get_all_segments() },
        ))
    }
}
