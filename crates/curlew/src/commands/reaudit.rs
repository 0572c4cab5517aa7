//! `curlew reaudit`. It talks to the ledger nodes only, so it needs no gateway.

mod rows;

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use curlew_client::api;
use curlew_indexer::job_summaries::summarize_reaudit;
use curlew_ledger_client::{LedgerSession, wait_for_response};
use curlew_messages::NodeId;
use curlew_messages::certificate::ReauditCertificate;
use curlew_messages::maintenance::reaudit::{
    ReauditStatus, Recording, Request, Rule, RuleVersion, list_gaps,
};
use curlew_messages::maintenance::{Motion, Setting, Status};
use curlew_operator::POLL_INTERVAL;
use curlew_operator::ledger_reader::LedgerReader;
use curlew_rules::SettlementDate;

use self::rows::{MarkCounts, open_rows, write_rows};
use super::arguments::OperatorArguments;
use crate::operators::Operators;
use crate::output::{Format, print_object};
use crate::progress;
use crate::reaudit::VerdictReader;

/// After this long without a new verdict, `--wait` names the cause.
const STALL_WARNING_DELAY: Duration = Duration::from_secs(20);

#[derive(Args)]
pub struct ReauditArguments {
    /// The rule to evaluate
    #[arg(long, value_name = "RULE", value_parser = parse_rule())]
    rule: Rule,
    /// The first position [default: the first of all, or without any bound, of the schedule's reaudit_window]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// The last position [default: the latest when a quorum has approved]
    #[arg(long, value_name = "POSITION")]
    to: Option<u64>,
    #[command(flatten)]
    dates: super::reaudit_dates::DateArguments,
    /// Wait for all verdicts; otherwise print those recorded so far
    #[arg(long)]
    wait: bool,
    /// Request nothing, and read the re-audit under this policy version
    #[arg(long, value_name = "VERSION")]
    policy_version: Option<u64>,
    /// Request nothing, and export the certificate of this position's verdict
    #[arg(long, value_name = "POSITION", conflicts_with_all = ["from", "to", "wait"])]
    certificate: Option<u64>,
    /// Stop the re-audit under the policy in force, or under --policy-version. Its verdicts stay
    #[arg(long, conflicts_with_all = ["from", "to", "wait", "certificate"])]
    cancel: bool,
    #[command(flatten)]
    operators: OperatorArguments,
}

/// Parses the name of a rule that can be re-audited.
pub fn parse_rule() -> impl TypedValueParser<Value = Rule> {
    PossibleValuesParser::new(Rule::ALL.map(Rule::name)).map(|name| {
        Rule::ALL.into_iter().find(|rule| rule.name() == name).expect("each value is a rule")
    })
}

pub async fn run_reaudit(
    arguments: ReauditArguments,
    output: Option<Format>,
) -> anyhow::Result<()> {
    let ReauditArguments {
        rule,
        from,
        to,
        dates,
        wait,
        policy_version,
        certificate,
        cancel,
        operators,
    } = arguments;
    let (first, last) = (from.unwrap_or(0), to.unwrap_or(u64::MAX));
    ensure!(first <= last, "--from is {first}, expected at most --to, which is {last}");
    let range = first..last.saturating_add(1);
    if let Some(position) = certificate {
        let (ledger, format) = (operators.connect_reader().await?, output.unwrap_or(Format::Json));
        return print_certificate(ledger, rule, policy_version, position, format).await;
    }
    let format = output.unwrap_or(Format::Table);
    if let Some(version) = policy_version
        && !(cancel || wait || dates.get_bounds().is_some())
    {
        let ledger = operators.connect_reader().await?;
        return print_reaudit(ledger, rule, version, range, wait, format).await;
    }
    let mut operators = operators.connect_operators().await?;
    let policy = operators.session.ledger.header().policy.context("no policy is in force")?;
    let version = policy_version.unwrap_or(policy.version);
    if cancel {
        return cancel_reaudit(&mut operators, rule, version, format).await;
    }
    let date_bounds = dates.get_bounds();
    let (mut operators, mut range) = dates.select_positions(operators, range).await?;
    if policy_version.is_none()
        && range == (0..u64::MAX)
        && let window @ Some(_) = operators.get_status().await?.reaudit_window.0
    {
        let (option, value) = Setting::ReauditWindow(window).format_option();
        match from {
            // The ledger applies the window to a range from 0, and positions start at 1.
            Some(_) => range.start = 1,
            None => print_notice!("the {option} is {value}; `--from 1` covers older payments too"),
        }
    }
    let version = match policy_version {
        None => {
            request_reaudit(
                &mut operators,
                RuleVersion { rule, policy },
                range.clone(),
                date_bounds,
            )
            .await?
        }
        version => version,
    };
    let Some(version) = version else { return Ok(open_rows(format)?.finish()?) };
    let ledger = LedgerReader::new(operators.session.ledger);
    print_reaudit(ledger, rule, version, range, wait, format).await
}

async fn print_certificate(
    mut ledger: LedgerReader,
    rule: Rule,
    requested_version: Option<u64>,
    position: u64,
    format: Format,
) -> anyhow::Result<()> {
    let session = ledger.session_mut();
    let (recency, policy) = (session.check_recency(), session.header().policy);
    let Some(policy_version) = requested_version.or(policy.map(|it| it.version)) else {
        recency?;
        bail!("no policy is in force");
    };
    let query = api::ReauditCertificateQuery { rule, policy_version, position };
    print_object(format, &fetch_reaudit_certificate(&mut ledger, query).await?)?;
    if requested_version.is_none() {
        recency.with_context(|| {
            format!("a later policy may be in force; `--policy-version {policy_version}` selects this one")
        })?;
    }
    Ok(())
}

/// Returns the ledger's status, or `None` if the session lacks the proof of recency.
async fn fetch_recent_status(session: &mut LedgerSession) -> anyhow::Result<Option<Status>> {
    match session.check_recency() {
        Ok(_) => wait_for_response(session.get_status()).await.map(Some),
        Err(_) => Ok(None),
    }
}

/// Prints the verdicts in `range`. Without the proof of recency it prints the known ones, and then fails.
async fn print_reaudit(
    mut ledger: LedgerReader,
    rule: Rule,
    version: u64,
    range: Range<u64>,
    wait: bool,
    format: Format,
) -> anyhow::Result<()> {
    let recency = ledger.session_mut().check_recency();
    let ledger_status = fetch_recent_status(ledger.session_mut()).await?;
    let first_stored_position = ledger_status.as_ref().map_or(0, |it| it.positions.start);
    // Positions start at 1.
    let expired = range.start.max(1)..range.end.min(first_stored_position);
    let hint = ledger_status.as_ref().and_then(|it| find_status(it, rule, version));
    let reader = VerdictReader::new(rule, version, range.clone(), hint);
    let marks = MarkCounts { first_stored_position, ..MarkCounts::default() };
    let (status, marks) = print_verdicts(&mut ledger, reader, marks, wait, format).await?;
    recency.context("the re-audit may have further verdicts")?;
    let status = status.with_context(|| {
        format!("no re-audit of {} under policy version {version} was requested", rule.name())
    })?;
    if let count @ 1.. =
        ledger.count_payments(vec![expired]).await?.saturating_sub(marks.total - marks.stored)
    {
        print_notice!(
            "warning: the shares of {count} payments in the range have expired, so they have no verdict"
        );
    }
    // `stranded_count` also covers the expired payments, and the requested ones outside `range`.
    let range = range.start.max(first_stored_position)..range.end;
    let finished = status.requested.iter().flat_map(|requested| {
        list_gaps(&status.pending, requested.start.max(range.start)..requested.end.min(range.end))
    });
    let omitted_count = match status.count_cancelled() {
        0 => ledger.count_payments(finished.collect()).await?.saturating_sub(marks.stored),
        _ => status.stranded_count,
    };
    if omitted_count > 0 {
        print_notice!(
            "warning: {omitted_count} positions have fewer than 4 holders, and so no verdict"
        );
    }
    if let count @ 1.. = status.count_cancelled() {
        let message =
            format!("the re-audit is cancelled, and {count} positions were not evaluated");
        ensure!(!wait, message);
        print_notice!("warning: {message}");
    }
    Ok(())
}

async fn cancel_reaudit(
    operators: &mut Operators,
    rule: Rule,
    version: u64,
    format: Format,
) -> anyhow::Result<()> {
    let status = operators.get_status().await?;
    let create_error =
        || anyhow!("no position is pending for {} under policy version {version}", rule.name());
    let reaudit = find_status(&status, rule, version).ok_or_else(create_error)?;
    let validation = if reaudit.pending.is_empty() { Err(create_error()) } else { Ok(()) };
    operators
        .approve_validated_motion(Motion::CancelReaudit(reaudit.rule_version), validation)
        .await?;
    let status = operators.get_status().await?;
    Ok(print_object(format, &find_status(&status, rule, version).map(summarize_reaudit))?)
}

/// Returns why the re-audit with `status` gets no verdict, and what the operators can do.
async fn explain_stall(session: &mut LedgerSession, status: &ReauditStatus) -> String {
    let unavailable = session.list_unavailable_auditors().await.into_iter();
    let names =
        Vec::from_iter(unavailable.map(|id| session.network().get_name(NodeId::Auditor(id))));
    let cause = match (status.retry_count, names.is_empty()) {
        (_, false) => format!(
            "an evaluation needs 7 running holders, and {} are suspended or silent. Start them, or \
             if a disk is gone, run `curlew auditor replace NAME --lost`",
            names.join(", ")
        ),
        (0, true) => {
            "a transaction is unsettled, which `curlew status` shows, or the auditors lack a \
                      policy, which their logs show"
                .into()
        }
        (count, true) => format!(
            "the evaluations of {count} transactions abort, or their resharing fails; `curlew status` \
             shows the suspects and campaigns"
        ),
    };
    let RuleVersion { rule, policy } = status.rule_version;
    format!(
        "{cause}. `curlew reaudit --rule {} --policy-version {} --cancel` stops the re-audit",
        rule.name(),
        policy.version
    )
}

fn find_status(status: &Status, rule: Rule, version: u64) -> Option<&ReauditStatus> {
    let is_selected = |it: &&ReauditStatus| {
        (it.rule_version.rule, it.rule_version.policy.version) == (rule, version)
    };
    status.reaudits.iter().find(is_selected)
}

/// Approves the re-audit, and returns its policy version, or `None` if `range` has no stored position.
/// The version differs from that of `rule_version` if the policy has changed in other parts only.
async fn request_reaudit(
    operators: &mut Operators,
    rule_version: RuleVersion,
    range: Range<u64>,
    date_bounds: Option<[SettlementDate; 2]>,
) -> anyhow::Result<Option<u64>> {
    let motion = match date_bounds {
        Some(dates) => Motion::ReauditDates(Request { rule_version, range }, dates),
        None => Motion::Reaudit(Request { rule_version, range }),
    };
    let confirmation = operators.approve_motion(motion).await?;
    let rule = rule_version.rule.name();
    match (confirmation.result, confirmation.decision_height) {
        (None, _) => print_notice!("no stored transaction is in the range"),
        (Some(version), Some(height)) => print_notice!(
            "the re-audit of {rule} under policy version {version} already has its quorum. Later payments \
             were audited under the same rule; `--supersede {height}` requests them too"
        ),
        (Some(version), None) if confirmation.is_unchanged => print_notice!(
            "the range is already decided or pending for {rule} under policy version {version}"
        ),
        _ => {}
    }
    Ok(confirmation.result)
}

/// Returns the last status, unless the ledger has no request, and `marks` with the printed verdicts.
async fn print_verdicts(
    ledger: &mut LedgerReader,
    mut reader: VerdictReader,
    mut marks: MarkCounts,
    wait: bool,
    format: Format,
) -> anyhow::Result<(Option<ReauditStatus>, MarkCounts)> {
    let mut rows = open_rows(format)?;
    let bar = progress::create_estimating_bar("re-auditing");
    let mut notice_timer = progress::NoticeTimer::start();
    let start_height = ledger.session_mut().header().height;
    let (mut known_verdict_count, mut progress_time) = (0, Instant::now());
    loop {
        let session = ledger.session_mut();
        let blocks = match session.check_recency() {
            Ok(_) => wait_for_response(session.get_maintenance_blocks(reader.height)).await?,
            Err(_) => {
                wait_for_response(session.get_known_maintenance_blocks(reader.height)).await?
            }
        };
        for block in &blocks {
            let height = block.result.header.height;
            reader.read_events(height, block.result.list_maintenance_events());
            if reader.height != height {
                break;
            }
        }
        let (pending_count, position_count) = reader.count_positions().unwrap_or_default();
        let is_last_block =
            (blocks.is_empty() || reader.height >= start_height) && (!wait || pending_count == 0);
        while let Some(rule_version) = reader.status().map(|status| status.rule_version)
            && let Some(results) = reader.pop_results(is_last_block)
        {
            let positions = results[0].position..results[results.len() - 1].position + 1;
            let senders = ledger.list_senders(positions).await?;
            marks.add_results(ledger.network(), rule_version.rule, &results);
            bar.suspend(|| {
                write_rows(&mut rows, format, ledger.network(), rule_version, &results, &senders)
            })?;
        }
        if is_last_block {
            drop(bar);
            if reader.status().is_some() {
                rows.finish()?;
            }
            marks.print_warnings();
            if pending_count > 0 {
                print_notice!(
                    "{pending_count} of {position_count} positions are pending; --wait prints all verdicts"
                );
            }
            return Ok((reader.status().cloned(), marks));
        }
        bar.set_length(position_count);
        bar.set_position(position_count - pending_count);
        if let Some(status) = reader.status().filter(|_| notice_timer.poll_notice(&bar)) {
            let ReauditStatus { rule_version, verdict_count, retry_count, .. } = status;
            print_notice!(
                "{rule_version}: {verdict_count} verdicts, {pending_count} positions pending, {retry_count} await a retry"
            );
        }
        if let Some(status) = reader.status() {
            if status.verdict_count != known_verdict_count {
                (known_verdict_count, progress_time) = (status.verdict_count, Instant::now());
            } else if progress_time.elapsed() >= STALL_WARNING_DELAY {
                progress_time = Instant::now();
                let cause = explain_stall(ledger.session_mut(), status).await;
                bar.suspend(|| {
                    print_notice!("warning: no verdict in {STALL_WARNING_DELAY:?}: {cause}")
                });
            }
        }
        if blocks.is_empty() {
            ledger.follow_ledger(POLL_INTERVAL).await;
        }
    }
}

/// Returns the verified certificate that `query` names, from the ledger nodes.
pub async fn fetch_reaudit_certificate(
    ledger: &mut LedgerReader,
    api::ReauditCertificateQuery { rule, policy_version, position }: api::ReauditCertificateQuery,
) -> anyhow::Result<ReauditCertificate> {
    // A certificate is final, so only its absence needs a recent block. The status shortens the search.
    let session = ledger.session_mut();
    let (recency, status) = (session.check_recency(), fetch_recent_status(session).await?);
    let status = status.as_ref().and_then(|status| find_status(status, rule, policy_version));
    let reader = VerdictReader::new(rule, policy_version, 0..0, status);
    let (mut height, end_height) = (reader.height, session.header().height);
    while height < end_height {
        let blocks = wait_for_response(session.get_known_maintenance_blocks(height)).await?;
        height = blocks.last().map_or(end_height, |block| block.result.header.height);
        for block in &blocks {
            let found = Recording::list_in_block(block)
                .find(|(_, it)| reader.is_selected(it.rule_version()) && it.contains(position));
            if let Some((event_index, _)) = found {
                return ledger
                    .get_reaudit_certificate(&block.prove_event(event_index), position)
                    .await;
            }
        }
    }
    recency?;
    bail!(
        "position {position} has no re-audit verdict for {} under policy version {policy_version}",
        rule.name()
    )
}
