//! The pages of a listing, up to an end that is fixed when it starts.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use curlew_client::Client;
use curlew_client::api::{Transaction, VerdictPage, VerdictQuery, Verdicts};
use curlew_operator::POLL_INTERVAL;
use curlew_operator::gateways::INCOMPLETE_CAUSE;
use curlew_operator::ledger_reader::LedgerReader;

use crate::commands::arguments::Source;

/// How long a listing waits for the decision on a position that was ordered before it began. Its sender
/// may have been told of the acceptance. It exceeds the default acceptance deadline.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a transaction is held back before it is listed as pending. Its sender learns the
/// verdict from the auditors, slightly before the ledger records it for everyone else.
pub const PENDING_DELAY: Duration = Duration::from_secs(2);

/// Serves the pages of a [`Listing`].
pub trait PageSource {
    async fn list_verdicts(&mut self, query: &VerdictQuery) -> anyhow::Result<VerdictPage>;

    /// Waits briefly for new blocks.
    async fn wait_for_blocks(&mut self);
}

pub enum Connection<'a> {
    Gateway(Client),
    Ledger(&'a mut LedgerReader),
}

impl PageSource for Connection<'_> {
    async fn list_verdicts(&mut self, query: &VerdictQuery) -> anyhow::Result<VerdictPage> {
        match self {
            Self::Gateway(client) => Ok(client.list_verdicts(query).await?),
            Self::Ledger(reader) => reader.list_verdicts(query).await,
        }
    }

    async fn wait_for_blocks(&mut self) {
        match self {
            Self::Gateway(_) => tokio::time::sleep(POLL_INTERVAL).await,
            Self::Ledger(reader) => reader.follow_ledger(POLL_INTERVAL).await,
        }
    }
}

/// The selected transactions among all that were ordered when the listing was opened.
pub struct Listing<S> {
    source: S,
    /// `from` is the first unread position, and `to` the fixed end.
    query: VerdictQuery,
    is_incomplete: bool,
    first_unknown_position: Option<u64>,
    pending_deadline: Option<Instant>,
}

impl<'a> Listing<Connection<'a>> {
    pub async fn open(source: &'a mut Source, query: VerdictQuery) -> anyhow::Result<Self> {
        let member = query.member.as_deref();
        let (next_position, is_incomplete, connection) = match source {
            Source::Gateways(gateways) => {
                member.map(|name| gateways.find_member(name)).transpose()?;
                let client = gateways.wait_for_reader().await?;
                let status = client.get_status().await?;
                (status.next_position, status.incomplete, Connection::Gateway(client))
            }
            Source::Ledger(reader) => {
                member.map(|name| reader.find_member(name)).transpose()?;
                let is_incomplete = reader.session_mut().check_recency().is_err();
                (reader.get_next_position(), is_incomplete, Connection::Ledger(reader))
            }
        };
        Ok(Self::new(connection, query, next_position, is_incomplete))
    }
}

impl<S: PageSource> Listing<S> {
    fn new(source: S, mut query: VerdictQuery, next_position: u64, is_incomplete: bool) -> Self {
        query.to = Some(query.to.unwrap_or(u64::MAX).min(next_position.saturating_sub(1)));
        Self { source, query, is_incomplete, first_unknown_position: None, pending_deadline: None }
    }

    /// Returns the next page. It returns `None` only if the earlier pages were complete.
    pub async fn read_page(&mut self) -> anyhow::Result<Option<Vec<Transaction>>> {
        let deadline = Instant::now() + ACCEPTANCE_TIMEOUT;
        // Positions start at 1.
        let position = self.query.from.max(1);
        while Some(position) <= self.query.to {
            let mut page = self.source.list_verdicts(&self.query).await?;
            if let Some(index) = page.transactions.iter().position(Transaction::is_pending)
                && Instant::now()
                    < *self.pending_deadline.get_or_insert(Instant::now() + PENDING_DELAY)
            {
                page.next = page.transactions[index].position;
                page.transactions.truncate(index);
            }
            self.is_incomplete |= page.transactions.iter().any(|it| it.reaudits.incomplete);
            let unknown = page.transactions.iter().find(|it| it.verdicts == Verdicts::UNKNOWN);
            self.first_unknown_position =
                self.first_unknown_position.or(unknown.map(|it| it.position));
            if std::mem::replace(&mut self.query.from, page.next) != page.next {
                return Ok(Some(page.transactions));
            }
            ensure!(
                Instant::now() < deadline,
                "the listing ends before position {position}, which the ledger has not decided in \
                 {ACCEPTANCE_TIMEOUT:?}, or whose holders have not replied"
            );
            self.source.wait_for_blocks().await;
        }
        ensure!(
            !self.is_incomplete,
            "the listing may lack transactions and re-audit verdicts: {}",
            self.fetch_incomplete_cause().await
        );
        if let Some(position) = self.first_unknown_position {
            bail!(
                "the listing is incomplete: the verdicts of position {position} are unknown until \
                 enough of its holders reply to the gateway"
            );
        }
        Ok(None)
    }

    /// Asks for the end of the listing, which an incomplete source refuses with its cause.
    async fn fetch_incomplete_cause(&mut self) -> String {
        let result =
            self.source.list_verdicts(&VerdictQuery { to: None, ..self.query.clone() }).await;
        result.err().map_or(INCOMPLETE_CAUSE.into(), |error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use curlew_client::api::ListedTransaction;
    use curlew_rules::{MemberId, Outcome};

    use super::*;

    /// The first undecided position at each request.
    struct ScriptedSource(std::vec::IntoIter<u64>);

    impl PageSource for ScriptedSource {
        async fn list_verdicts(&mut self, query: &VerdictQuery) -> anyhow::Result<VerdictPage> {
            let undecided = self.0.next().expect("the listing ends before the script");
            let next = query.to.map_or(undecided, |last| undecided.min(last + 1));
            let create =
                |position| ListedTransaction::new(position, MemberId(0), 1, Some(Outcome::PASS));
            let transactions = (query.from..next).map(|it| create(it).to_transaction("m01".into()));
            Ok(VerdictPage { transactions: transactions.collect(), next })
        }

        async fn wait_for_blocks(&mut self) {}
    }

    struct FixedSource(VerdictPage);

    impl PageSource for FixedSource {
        async fn list_verdicts(&mut self, _: &VerdictQuery) -> anyhow::Result<VerdictPage> {
            Ok(self.0.clone())
        }

        async fn wait_for_blocks(&mut self) {}
    }

    #[tokio::test]
    async fn listing_with_unknown_verdicts_fails_after_its_last_row() {
        let create = |position, outcome| ListedTransaction::new(position, MemberId(0), 1, outcome);
        let unknown = ListedTransaction { is_verdict_unknown: true, ..create(1, None) };
        let listed = [unknown, create(2, Some(Outcome::PASS))];
        let transactions = listed.map(|it| it.to_transaction("m01".into())).to_vec();
        let source = FixedSource(VerdictPage { transactions: transactions.clone(), next: 3 });
        let mut listing = Listing::new(source, VerdictQuery::default(), 3, false);
        listing.pending_deadline = Some(Instant::now());
        assert_eq!(listing.read_page().await.unwrap(), Some(transactions));
        assert!(listing.read_page().await.unwrap_err().to_string().contains("position 1 "));
    }

    #[tokio::test]
    async fn listing_has_exactly_the_positions_that_were_ordered_at_its_start() {
        for script in [Vec::from_iter(2..100), vec![3, 3, 3, 9]] {
            let query = VerdictQuery { from: 1, ..VerdictQuery::default() };
            let mut listing = Listing::new(ScriptedSource(script.into_iter()), query, 4, false);
            let mut positions = Vec::new();
            while let Some(transactions) = listing.read_page().await.unwrap() {
                positions.extend(transactions.iter().map(|transaction| transaction.position));
            }
            assert_eq!(positions, [1, 2, 3]);
        }
    }
}
