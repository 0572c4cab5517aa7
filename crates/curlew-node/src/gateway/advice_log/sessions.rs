//! Detects lost writes, by comparing the log's sessions and counters with the ledger's.

use std::io;
use std::sync::atomic::Ordering;

use curlew_crypto::Secret;
use curlew_gateway::AdviceGap;
use curlew_indexer::index::SessionRow;
use curlew_ledger_client::CounterGroup;
use curlew_messages::advice_counter::SealedCounter;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{NONCE_PREFIX, ReplicaId, create_session_nonce, parse_session_nonce};
use tracing::error;

use super::{
    ACKNOWLEDGED_START_TABLE, AdviceLog, CLOSED_START_TABLE, COMPARED_TABLE, COVERAGE_TABLE,
    Coverage, LOSSLESS_SESSION_TABLE, NONCE_TABLE, StoredCounters, UNVERIFIED_START_TABLE,
    VerifiedSession, counter,
};
use crate::gateway::compat::advice_file;

/// Returns the key of `group` in [`ACKNOWLEDGED_START_TABLE`].
fn get_key(group: CounterGroup) -> &'static [u8] {
    match group {
        CounterGroup::LedgerNodes => &[],
        CounterGroup::Auditors => &[1],
    }
}

impl AdviceLog {
    /// Returns a random nonce for the next session, after recording it durably.
    pub(in crate::gateway) fn create_nonce(&self, rotation_count: u16) -> io::Result<Tag> {
        let random = Tag::from_secret(&Secret::generate());
        let nonce = create_session_nonce(rotation_count, self.replicas.count, random);
        self.start_nonce.set(nonce).expect("a start has one nonce");
        self.store.write([(NONCE_TABLE, nonce.0.to_vec(), Vec::new())]);
        let open_directories = self.directory_ids.clone();
        self.store_coverage(&Coverage { open_directories, ..self.get_coverage()? }).map(|()| nonce)
    }

    /// Records that the session accepts no further advice, so that the log may be moved.
    pub(in crate::gateway) fn close_session(&self) -> io::Result<()> {
        self.store.write(match self.session.get() {
            Some(session) => Some((CLOSED_START_TABLE, Vec::new(), session.nonce.0.to_vec())),
            None => {
                self.start_nonce.get().map(|it| (UNVERIFIED_START_TABLE, it.0.to_vec(), Vec::new()))
            }
        });
        self.store_coverage(&Coverage { open_directories: Vec::new(), ..self.get_coverage()? })
    }

    /// Compares the log with all of the member's `sessions` on the ledger, by ascending number, and with
    /// the `counters` of the ledger nodes and auditors. The last session of this replica is this process's.
    pub(in crate::gateway) fn verify_sessions(
        &self,
        sessions: &[SessionRow],
        counters: &StoredCounters,
    ) -> io::Result<()> {
        let _guard = self.insertion_lock.lock();
        let coverage = self.get_coverage()?;
        let number = coverage.verified_session;
        let own_sessions = Vec::from_iter(sessions.iter().filter(|it| {
            ReplicaId::from_session(it.id.number) == self.replicas.own && it.id.number >= number
        }));
        let own_session =
            own_sessions.last().filter(|it| it.id.number > number).ok_or_else(|| {
                io::Error::other(format!(
                    "the advice log has session {number}, which the ledger lacks"
                ))
            })?;
        let verified = own_sessions.first().filter(|it| it.id.number == number);
        // Sessions of different replicas have no order but that of their first positions.
        let min_position = verified.map_or(0, |it| it.first_position);
        let nonces = Vec::from_iter(
            sessions.iter().filter(|it| it.first_position >= min_position).map(|it| it.id.nonce),
        );
        verified.map_or(Ok(()), |it| self.migrate_comparisons(it, sessions))?;
        let has_own_marks = !coverage.has_lost_file
            && !self.may_lack_latest_counter(sessions, counters, CounterGroup::LedgerNodes)?
            && !self.may_lack_latest_counter(sessions, counters, CounterGroup::Auditors)?
            && self.has_all_writes(
                &own_sessions,
                &[&counters.ledger_nodes[..], &counters.auditors].concat(),
            )?;
        let is_complete = has_own_marks && !self.has_majority_changed(&nonces)?;
        let is_lossless = if number == 0 {
            has_own_marks || own_sessions.iter().all(|it| it.id.nonce == own_session.id.nonce)
        } else {
            let lossless_session = self.store.get(LOSSLESS_SESSION_TABLE, &[])?;
            is_complete && lossless_session.is_some_and(|it| it == codec::encode(&number))
        };
        let first_complete_position =
            if is_complete { coverage.first_complete_position } else { own_session.first_position };
        let (verified_session, nonce) = (own_session.id.number, own_session.id.nonce);
        let coverage = Coverage {
            verified_session,
            first_complete_position,
            has_lost_file: false,
            ..coverage
        };
        // The comparison counts as a write, because this session's counters replace its evidence.
        let rows = [
            (COVERAGE_TABLE, Vec::new(), coverage.to_stored()),
            (NONCE_TABLE, nonce.0.to_vec(), codec::encode(&1_u64)),
        ];
        let compared = nonces
            .iter()
            .map(|it| (COMPARED_TABLE, it.0.to_vec(), vec![self.replicas.count as u8]));
        let lossless_row = (LOSSLESS_SESSION_TABLE, Vec::new(), codec::encode(&verified_session));
        self.store.write(compared.chain(rows).chain(is_lossless.then_some(lossless_row)));
        self.store.flush()?;
        self.write_count.store(1, Ordering::SeqCst);
        advice_file::remove_files(&self.data_directory, self.has_imported_version_1)?;
        if first_complete_position > 1 {
            error!(
                "the log of accepted advices is incomplete; advices below position \
                 {first_complete_position} are refused until `curlew gateway restore-advices` is run"
            );
        }
        let gap = if is_lossless { AdviceGap::BeforeFirstStart } else { AdviceGap::Loss };
        // After a change of the replica count, a majority of the logs can lack the earlier rows.
        let has_all_aliases = is_lossless
            && first_complete_position <= 1
            && sessions.iter().all(|it| parse_session_nonce(it.id.nonce).1 == self.replicas.count);
        self.session.get_or_init(|| VerifiedSession {
            nonce,
            first_complete_position,
            gap,
            has_all_aliases,
        });
        Ok(())
    }

    /// Release 0.2.0 recorded no comparisons. If it opened the `verified` session, the `sessions` with the
    /// same first position count as compared then.
    fn migrate_comparisons(
        &self,
        verified: &SessionRow,
        sessions: &[SessionRow],
    ) -> io::Result<()> {
        if self.store.get(COMPARED_TABLE, &verified.id.nonce.0)?.is_none() {
            let count = parse_session_nonce(verified.id.nonce).1 as u8;
            let compared =
                sessions.iter().filter(|it| it.first_position == verified.first_position);
            self.store
                .write(compared.map(|it| (COMPARED_TABLE, it.id.nonce.0.to_vec(), vec![count])));
        }
        Ok(())
    }

    /// Whether any of the starts with `nonces` excluded this process or had more processes, and the log
    /// has not accounted for that. Its majorities need not overlap with a majority of the current ones.
    fn has_majority_changed(&self, nonces: &[Tag]) -> io::Result<bool> {
        let safe_counts = usize::from(self.replicas.own.0) + 1..=self.replicas.count;
        for nonce in nonces.iter().filter(|&&it| !safe_counts.contains(&parse_session_nonce(it).1))
        {
            let compared_count =
                self.store.get(COMPARED_TABLE, &nonce.0)?.map(|it| usize::from(it[0]));
            if compared_count.is_none_or(|count| count > self.replicas.count) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the start before this process's has crashed, and so many nodes of `group` are absent from
    /// `counters`, or have lost what they acknowledged, that none need have its latest counter.
    pub(in crate::gateway) fn may_lack_latest_counter(
        &self,
        sessions: &[SessionRow],
        counters: &StoredCounters,
        group: CounterGroup,
    ) -> io::Result<bool> {
        let Some(acknowledged) = self.store.get(ACKNOWLEDGED_START_TABLE, get_key(group))? else {
            return Ok(false);
        };
        let ids = sessions.iter().map(|it| it.id);
        let own_ids = ids.filter(|id| ReplicaId::from_session(id.number) == self.replicas.own);
        let mut nonces =
            Vec::from_iter(own_ids.map(|id| id.nonce).skip_while(|it| *acknowledged != it.0));
        let own_nonce = nonces.last().copied();
        nonces.retain(|&it| Some(it) != own_nonce);
        nonces.dedup();
        let nonces = self.exclude_unverified_starts(nonces)?;
        let is_authentic = |&&counter: &&SealedCounter| {
            nonces.iter().any(|&it| counter::find_max_count(&*self.first_key, it, &[counter]) > 0)
        };
        let (stored, min_count) = match group {
            CounterGroup::LedgerNodes => (&counters.ledger_nodes, counters.min_ledger_node_count),
            CounterGroup::Auditors => (&counters.auditors, counters.min_auditor_count),
        };
        Ok(stored.iter().filter(is_authentic).count() < min_count
            && self.store.get(CLOSED_START_TABLE, &[])?.as_deref()
                != nonces.last().map(|it| &it.0[..]))
    }

    /// Returns `nonces` without the starts that were closed before their verification. Such a start has
    /// accepted no advice, so it neither is a crash nor excuses an earlier one.
    fn exclude_unverified_starts(&self, nonces: Vec<Tag>) -> io::Result<Vec<Tag>> {
        let mut remaining = Vec::new();
        for nonce in nonces {
            if self.store.get(UNVERIFIED_START_TABLE, &nonce.0)?.is_none() {
                remaining.push(nonce);
            }
        }
        Ok(remaining)
    }

    /// Records that a quorum of `group` has stored a counter of this session.
    pub(in crate::gateway) fn record_acknowledgement(&self, group: CounterGroup) -> io::Result<()> {
        let _guard = self.insertion_lock.lock();
        let nonce = self.get_nonce().0.to_vec();
        self.store.write([(ACKNOWLEDGED_START_TABLE, get_key(group).to_vec(), nonce)]);
        self.store.flush()
    }

    /// Whether [`Self::verify_sessions`] has returned.
    pub(in crate::gateway) fn is_verified(&self) -> bool {
        self.session.get().is_some()
    }

    /// Whether the log has each of this replica's `sessions`, with as many writes as `counters` show.
    fn has_all_writes(
        &self,
        sessions: &[&SessionRow],
        counters: &[SealedCounter],
    ) -> io::Result<bool> {
        let (nonces, version_1_nonces): (Vec<_>, Vec<_>) =
            sessions.iter().map(|it| it.id.nonce).partition(|it| it.0.starts_with(NONCE_PREFIX));
        for nonce in nonces {
            let Some(value) = self.store.get(NONCE_TABLE, &nonce.0)? else { return Ok(false) };
            let write_count = codec::decode(&value).unwrap_or(0);
            if counter::find_max_count(&*self.first_key, nonce, counters) > write_count {
                return Ok(false);
            }
        }
        let Some(&nonce) = version_1_nonces.last() else { return Ok(true) };
        Ok(self.has_imported_version_1 && advice_file::has_session(&self.data_directory, nonce)?)
    }

    /// Returns the number of the session's durable writes that added a mark, plus one.
    pub(in crate::gateway) fn get_write_count(&self) -> u64 {
        self.write_count.load(Ordering::SeqCst)
    }

    /// Encrypts `write_count` for the ledger nodes. Call it after [`Self::verify_sessions`].
    pub(in crate::gateway) fn seal_counter(&self, write_count: u64) -> SealedCounter {
        counter::seal_count(&*self.first_key, self.get_nonce(), write_count)
    }

    /// Fails, and records a loss, if `counters` show that the session has sent more than `sent_count`. The
    /// process was then resumed from a snapshot of its memory.
    pub(in crate::gateway) fn check_counters(
        &self,
        counters: &[SealedCounter],
        sent_count: u64,
    ) -> io::Result<()> {
        let actual = counter::find_max_count(&*self.first_key, self.get_nonce(), counters);
        if actual <= sent_count {
            return Ok(());
        }
        self.store_coverage(&Coverage { has_lost_file: true, ..self.get_coverage()? })?;
        Err(io::Error::other(format!(
            "the ledger nodes have advice counter {actual}, expected at most {sent_count}: the \
             process was reverted to a snapshot; start it again"
        )))
    }

    pub(super) fn get_nonce(&self) -> Tag {
        self.session.get().expect("the sessions are verified").nonce
    }
}
