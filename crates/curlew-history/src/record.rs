//! The records of a history, and their form as JSON lines.

use std::collections::VecDeque;
use std::io::{self, BufRead, Write};
use std::ops::Range;
use std::thread;

use curlew_api::{
    AdviceReceipt, DailyVerdicts, DayReport, DayTotals, HolderCounts, PaymentState, PaymentStatus,
    ProblemKind, Transaction, VerdictPage,
};
use curlew_messages::certificate::{DailyCertificate, ReauditCertificate, TransactionCertificate};
use curlew_messages::genesis::{Auditor, Genesis};
use curlew_messages::maintenance::reaudit::Rule;
use curlew_rules::{PaymentRecord, SettlementDate, StatementRecord};
use serde::{Deserialize, Serialize};

/// The lines that one thread parses.
const CHUNK_LINE_COUNT: usize = 4096;

/// One line of a history. All times are milliseconds on one clock with any origin.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Record {
    /// When the request was sent, or the fault began. The states in the response to a submission
    /// have that submission's `start_ms`.
    pub start_ms: u64,
    /// When the response arrived, or the fault ended. It is `u64::MAX` for a submission that the
    /// gateway may still process, and for a fault that never ends.
    pub end_ms: u64,
    /// What happened.
    pub event: Event,
}

/// What a client sent or received, or what the test did to the network. Members, gateways and
/// auditors go by their names in the roster.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum Event {
    /// The network. A history has one.
    Genesis(Box<Genesis>),
    /// An auditor that joined after the genesis.
    Admission(Box<Auditor>),
    /// A member that joined after the genesis.
    MemberAdmission {
        /// Its index.
        member: curlew_rules::MemberId,
        /// Its name.
        name: String,
    },
    /// A policy version that was proposed to take effect.
    Policy {
        /// The version.
        version: u64,
        /// The output of `Policy::encode`.
        #[serde(with = "hex")]
        content: Vec<u8>,
    },
    /// A payment sent to its member's gateway, unless the gateway is known to have rejected it.
    Submission(Box<PaymentRecord>),
    /// The state of a payment, from a lookup or from the response to a submission.
    State {
        /// The sending member.
        member: String,
        /// The payment's identifier.
        payment_id: String,
        /// `None` if the gateway does not know the payment.
        state: Option<PaymentState>,
    },
    /// A void that was sent to its member's gateway. A history that has one must have all.
    VoidRequest {
        /// The sending member.
        member: String,
        /// The payment.
        payment_id: String,
    },
    /// The result of a void. Its verdicts may be outdated.
    Void {
        /// The sending member.
        member: String,
        /// The payment.
        payment_id: String,
        /// The state, which is voided or final.
        state: PaymentState,
    },
    /// A page of the listing of all members.
    Listing {
        /// The member whose gateway answered. An empty page may name the process instead, such as `m01-g2`.
        gateway: String,
        /// The request's `from`.
        from: u64,
        /// The response.
        page: VerdictPage,
    },
    /// A transaction from a verdict stream or a filtered listing.
    Transaction {
        /// The member whose gateway answered.
        gateway: String,
        /// The transaction.
        transaction: Transaction,
    },
    /// The positions that the cursor of an unfiltered verdict stream has passed. The stream's lines are
    /// [`Self::Transaction`] records that end no later.
    StreamProgress {
        /// The member whose gateway answered.
        gateway: String,
        /// From the previous cursor to the new one.
        positions: Range<u64>,
    },
    /// A request to verify a valid advice with a certificate.
    AdvicePresentation(AdvicePresentation),
    /// A certificate.
    Certificate {
        /// The member whose gateway answered.
        gateway: String,
        /// The requested position.
        position: u64,
        /// The response.
        certificate: TransactionCertificate,
    },
    /// A balance statement sent to its member's gateway, with the response.
    Statement {
        /// The statement.
        record: Box<StatementRecord>,
        /// The revision that the gateway gave it.
        revision: u16,
        /// Its state.
        status: PaymentStatus,
    },
    /// A daily certificate. It holds all verdicts of its checkpoint.
    DailyCertificate(Box<DailyCertificate>),
    /// An operator's request to cut off or close a date. The record ends once the ledger has
    /// barred its payments.
    DayClose(SettlementDate),
    /// A day's report on all members.
    DayReport {
        /// The member whose gateway answered.
        gateway: String,
        /// The response.
        report: DayReport,
    },
    /// A member's audited totals of a day.
    DayTotals {
        /// The member whose gateway answered.
        member: String,
        /// The response.
        totals: DayTotals,
    },
    /// Some daily verdicts, from a page of intraday verdicts or from a filtered report.
    DailyVerdicts {
        /// The member whose gateway answered.
        gateway: String,
        /// The requested date.
        settlement_date: SettlementDate,
        /// The verdicts.
        verdicts: Vec<DailyVerdicts>,
    },
    /// Results of a re-audit, from the ledger nodes or from an honest gateway.
    Reaudit {
        /// The rule.
        rule: Rule,
        /// The policy that it was evaluated under.
        policy_version: u64,
        /// The positions for which `verdicts` is said to be complete. It may be empty.
        complete_positions: Range<u64>,
        /// The verdicts, in any order.
        verdicts: Vec<ReauditResult>,
    },
    /// A re-audit certificate.
    ReauditCertificate(Box<ReauditCertificate>),
    /// The holder counts at any time. An auditor that is declared lost needs a [`Fault::DiskLoss`].
    Holders(HolderCounts),
    /// The holder counts at a time when the network reported that no repair is left.
    HoldersAfterRepair(HolderCounts),
    /// The recorder has compared the shares of all generations, and no resharing changed a record.
    UnchangedRecords,
    /// An injected fault.
    Fault(Fault),
}

/// One presentation of an advice to the gateway of its receiver.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdvicePresentation {
    /// The receiving member.
    pub gateway: String,
    /// The position of the advice.
    pub position: u64,
    /// The key of the request.
    pub idempotency_key: String,
    /// `None` for a request that may have had no response.
    pub result: Option<Result<AdviceReceipt, ProblemKind>>,
}

/// The re-audit verdict of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReauditResult {
    /// The ledger position.
    pub position: u64,
    /// Whether the rule passes.
    pub passes: bool,
    /// Whether the record was reshared from 4 or 5 holders without a check.
    pub is_unverified: bool,
}

/// An injected fault, with the name of the auditor or member that it affects. Faults of ledger
/// nodes need a record only if they leave the ledger without a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// The node is paused, or cut off from some peers in at least one direction.
    Unreachable(String),
    /// The node's process is down, and starts again at the end.
    Crash(String),
    /// Like [`Self::Crash`], but the node returns with an old or empty disk.
    DiskLoss(String),
    /// The node runs a Byzantine behaviour.
    Byzantine(String),
    /// The ledger orders no block.
    LedgerStall,
}

/// Writes one line of JSON for each of `records`.
pub fn write_records(records: &[Record], mut output: impl Write) -> io::Result<()> {
    for record in records {
        serde_json::to_writer(&mut output, record)?;
        output.write_all(b"\n")?;
    }
    output.flush()
}

/// Reads the output of [`write_records`] on all cores. An error names the line.
pub fn read_records(input: impl BufRead) -> io::Result<Vec<Record>> {
    let thread_count = thread::available_parallelism()?.get();
    let (mut lines, mut records) = ((1..).zip(input.lines()), Vec::new());
    let mut parsers = VecDeque::new();
    loop {
        let chunk = Vec::from_iter(lines.by_ref().take(CHUNK_LINE_COUNT));
        if !chunk.is_empty() {
            parsers.push_back(thread::spawn(|| parse_lines(chunk)));
            if parsers.len() < thread_count {
                continue;
            }
        }
        let Some(parser) = parsers.pop_front() else { return Ok(records) };
        records.extend(parser.join().expect("the parser does not panic")?);
    }
}

fn parse_lines(lines: Vec<(u64, io::Result<String>)>) -> io::Result<Vec<Record>> {
    let mut records = Vec::with_capacity(lines.len());
    for (number, line) in lines {
        for record in serde_json::Deserializer::from_str(&line?).into_iter() {
            let mut record: Record =
                record.map_err(|it| io::Error::other(format!("input line {number}: {it}")))?;
            if let Event::Listing { page, .. } = &mut record.event {
                page.transactions.shrink_to_fit();
            }
            records.push(record);
        }
    }
    Ok(records)
}
