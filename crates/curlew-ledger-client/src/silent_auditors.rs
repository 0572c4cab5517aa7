//! Which auditors are down. The ledger suspends none of them if half or more fail together, so its
//! blocks do not show such an outage.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use futures::StreamExt;

use crate::LedgerClient;

impl LedgerClient {
    /// Returns the auditors that f + 1 ledger nodes find silent, or `None` if fewer nodes reply.
    ///
    /// It awaits n - f replies, of which f + 1 are honest. So f nodes can neither add an auditor nor
    /// omit one that is down.
    pub async fn fetch_silent_auditors(&self) -> Option<BTreeSet<AuditorId>> {
        let network = self.get_network();
        let create_request = |request_id| Message::GetSilentAuditors { request_id };
        let replies = self.query_all_nodes(create_request, |reply| match reply {
            Message::SilentAuditors { auditors, .. } => Some(auditors),
            _ => None,
        });
        let replies = replies.map(|(_, auditors)| auditors).take(network.firm_quorum()).collect();
        select_auditors(replies.await, network.max_faulty_firm_count())
    }
}

/// Returns the auditors that more than `faulty_count` of `replies` list, if there are that many replies.
fn select_auditors(
    replies: Vec<Vec<AuditorId>>,
    faulty_count: usize,
) -> Option<BTreeSet<AuditorId>> {
    if replies.len() <= faulty_count {
        return None;
    }
    let mut reply_counts = BTreeMap::<_, usize>::new();
    for auditor in replies.into_iter().flat_map(BTreeSet::from_iter) {
        *reply_counts.entry(auditor).or_default() += 1;
    }
    reply_counts.retain(|_, count| *count > faulty_count);
    Some(reply_counts.into_keys().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faulty_nodes_neither_add_nor_omit_an_auditor() {
        let (stopped, running) = (AuditorId(0), AuditorId(1));
        let replies = [vec![vec![running; 3]; 2], vec![vec![stopped]; 3]].concat();
        assert_eq!(select_auditors(replies, 2), Some([stopped].into()));
    }

    #[test]
    fn replies_that_can_all_be_faulty_give_no_result() {
        assert_eq!(select_auditors(vec![Vec::new(); 2], 2), None);
    }
}
