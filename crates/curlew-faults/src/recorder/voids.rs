//! Voids random payments, during their submission, within their window and after it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use curlew_client::api::{Finality, PaymentRecord, PaymentState, RefusalReason};
use curlew_history::Event;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Recorder, VERDICT_TIMEOUT};

const SELECTION_INTERVAL: Duration = Duration::from_millis(10);
/// Above the default void window of 15 s.
const MAX_DELAY: Duration = Duration::from_secs(20);
/// A fault and the recovery from it.
const VOID_TIMEOUT: Duration = VERDICT_TIMEOUT.saturating_mul(2);

impl Recorder {
    /// Voids `fraction` of the payments until `stop` resolves, and then waits for the results.
    pub(super) async fn void_payments(
        self: Arc<Self>,
        fraction: f64,
        seed: u64,
        mut stop: oneshot::Receiver<()>,
    ) {
        let (mut rng, mut next_index, mut voids) = (StdRng::seed_from_u64(seed), 0, JoinSet::new());
        while fraction > 0.0 && timeout(SELECTION_INTERVAL, &mut stop).await.is_err() {
            let indices = next_index..self.count_payments();
            next_index = indices.end;
            for index in indices {
                if rng.random_bool(fraction) {
                    // The fourth power makes a third of the voids race with their submission.
                    let delay = MAX_DELAY.mul_f64(rng.random::<f64>().powi(4));
                    let recorder = self.clone();
                    voids.spawn(async move {
                        sleep(delay).await;
                        if let Err(error) = recorder.void_payment(index).await {
                            recorder.add_failure(format!("void of payment {index}: {error:#}"));
                        }
                    });
                }
            }
            while voids.try_join_next().is_some() {}
        }
        voids.join_all().await;
    }

    async fn void_payment(&self, index: usize) -> anyhow::Result<()> {
        let PaymentRecord { member, payment_id, .. } = self.generate_payment(index);
        let (client, start_ms) = (&self.clients[self.select_sender(index)], self.now_ms());
        let request = Event::VoidRequest { member: member.clone(), payment_id: payment_id.clone() };
        self.add_record(start_ms, request);
        let result = client.void_payments(&[&payment_id], VOID_TIMEOUT).await?.pop();
        let result = result.context("no result")?.map_err(|problem| anyhow!("{problem:?}"))?;
        let state = match (result.position, result.finality) {
            // A void's result has neither verdicts nor their policy version.
            (Some(position), finality) => {
                PaymentState::Accepted { position, policy_version: 0, outcome: None, finality }
            }
            (None, Finality::Voided) => PaymentState::Refused(RefusalReason::Voided),
            (None, _) => anyhow::bail!("{result:?} has no position"),
        };
        self.add_record(start_ms, Event::Void { member, payment_id, state });
        Ok(())
    }
}
