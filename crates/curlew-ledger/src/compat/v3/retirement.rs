//! The retirement of leavers under protocol versions 2 and 3, for the replay of their blocks.

use curlew_messages::genesis::AuditorId;

use super::Leaver;
use crate::maintenance::Context;
use crate::maintenance::reshare::Resharing;

/// The time between the end of a drain and the retirement.
const ERASURE_PERIOD_MS: u64 = 3000;

/// Advances `leaver` by the counts of its drain, and returns whether it retires.
pub(super) fn advance_leaver(
    context: &Context<'_>,
    resharing: &mut Resharing,
    auditor: AuditorId,
    leaver: &mut Leaver,
) -> bool {
    let now_ms = context.now.time_ms;
    let erasing = Leaver::Erasing { end_ms: now_ms + ERASURE_PERIOD_MS };
    match *leaver {
        Leaver::Draining(campaign) if !resharing.is_running(campaign) => {
            let status = resharing.list_campaigns().into_iter().find(|it| it.id == campaign);
            let is_drained = status.is_some_and(|status| status.stranded_count == 0);
            *leaver = if is_drained { erasing } else { Leaver::Stranded };
        }
        Leaver::Stranded if context.network.protocol().repeats_drains => {
            match resharing.is_drained(auditor) {
                true => *leaver = erasing,
                false => resharing.repeat_untracked_drain(context, auditor),
            }
        }
        Leaver::Erasing { end_ms } => return now_ms >= end_ms,
        _ => {}
    }
    false
}
