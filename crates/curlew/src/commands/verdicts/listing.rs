//! The pages of a listing, up to an end that is fixed when it starts.

use std::time::{Duration, Instant};

use anyhow::ensure;
use curlew_client::Client;
use curlew_client::api::{Transaction, VerdictPage, VerdictQuery};
use curlew_operator::gateways::INCOMPLETE_CAUSE;
use curlew_operator::ledger_reader::LedgerReader;

use crate::commands::arguments::Source;

/// How long a listing waits for the decision on a position that was ordered before it began. Its sender
/// may have been told of the acceptance. It exceeds the default acceptance deadline.
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a transaction is held back before it is listed as pending. Its sender learns the
/// verdict from the auditors, slightly before the ledger records it for everyone else.
pub const PENDING_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

enum PageSource<'a> {
    Gateway(Client),
    Ledger(&'a mut LedgerReader),
}

impl PageSource<'_> {
    async fn list_verdicts(&mut self, query: &VerdictQuery) -> anyhow::Result<VerdictPage> {
        match self {
            Self::Gateway(client) => Ok(client.list_verdicts(query).await?),
            Self::Ledger(reader) => reader.list_verdicts(query).await,
        }
    }
}

/// The selected transactions among all that were ordered when the listing was opened.
pub struct Listing<'a> {
    source: PageSource<'a>,
    /// `from` is the first unread position, and `to` the fixed end.
    query: VerdictQuery,
    is_incomplete: bool,
    pending_deadline: Option<Instant>,
}

impl<'a> Listing<'a> {
    pub async fn open(source: &'a mut Source, mut query: VerdictQuery) -> anyhow::Result<Self> {
        let member = query.member.as_deref();
        let (next_position, is_incomplete, source) = match source {
            Source::Gateways(gateways) => {
                member.map(|name| gateways.find_member(name)).transpose()?;
                let client = gateways.select_reader().await?;
                let status = client.get_status().await?;
                (status.next_position, status.incomplete, PageSource::Gateway(client))
            }
            Source::Ledger(reader) => {
                member.map(|name| reader.find_member(name)).transpose()?;
                let is_incomplete = reader.session_mut().check_recency().is_err();
                (reader.get_next_position(), is_incomplete, PageSource::Ledger(reader))
            }
        };
        query.to = Some(query.to.unwrap_or(u64::MAX).min(next_position.saturating_sub(1)));
        Ok(Self { source, query, is_incomplete, pending_deadline: None })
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
            if std::mem::replace(&mut self.query.from, page.next) != page.next {
                return Ok(Some(page.transactions));
            }
            ensure!(
                Instant::now() < deadline,
                "the listing ends before position {position}, which the ledger has not decided in \
                 {ACCEPTANCE_TIMEOUT:?}"
            );
            match &mut self.source {
                PageSource::Gateway(_) => tokio::time::sleep(POLL_INTERVAL).await,
                PageSource::Ledger(reader) => reader.follow_ledger(POLL_INTERVAL).await,
            }
        }
        ensure!(
            !self.is_incomplete,
            "the listing may lack transactions and re-audit verdicts: {}",
            self.fetch_incomplete_cause().await
        );
        Ok(None)
    }

    /// Asks for the end of the listing, which an incomplete source refuses with its cause.
    async fn fetch_incomplete_cause(&mut self) -> String {
        let result =
            self.source.list_verdicts(&VerdictQuery { to: None, ..self.query.clone() }).await;
        result.err().map_or(INCOMPLETE_CAUSE.into(), |error| error.to_string())
    }
}
