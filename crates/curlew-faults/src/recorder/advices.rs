//! Passes the advices of recent payments to their receivers. A failed request is expected, and is skipped.

use std::sync::Arc;
use std::time::Duration;

use curlew_client::Client;
use curlew_client::api::Advice;
use curlew_history::{AdvicePresentation, Event};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Recorder, lock};

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// Long enough for a fault to separate two presentations of an advice.
const REPETITION_DELAY: Duration = Duration::from_secs(10);

impl Recorder {
    /// Exchanges the advice of the latest payment with a verdict, at each interval.
    pub(super) async fn exchange_advices(self: Arc<Self>) {
        let (mut next_index, mut exchanges) = (0, JoinSet::new());
        loop {
            sleep(EXCHANGE_INTERVAL).await;
            let latest =
                lock(&self.payments).iter().rposition(|it| it.state.get_outcome().is_some());
            if let Some(index) = latest.filter(|&index| index >= next_index) {
                next_index = index + 1;
                exchanges.spawn(self.clone().exchange_advice(index));
            }
            while exchanges.try_join_next().is_some() {}
        }
    }

    /// Presents the advice of the payment at `index` under two keys at once, and later under those and a third.
    async fn exchange_advice(self: Arc<Self>, index: usize) -> Option<()> {
        let payment = self.generate_payment(index);
        let find_client = |member: &str| {
            self.clients.iter().find(|it| it.get_member() == member && self.is_honest(it))
        };
        let (sender, receiver) =
            (find_client(&payment.member)?, find_client(&payment.counterparty)?);
        let advice = sender.create_advice(&payment).await.ok()?;
        let present = |key| self.present_advice(receiver, &advice, key);
        tokio::join!(present("first"), present("second"));
        sleep(REPETITION_DELAY).await;
        for key in ["third", "first", "second"] {
            present(key).await;
        }
        Some(())
    }

    async fn present_advice(&self, receiver: &Client, advice: &Advice, key: &str) {
        let (start_ms, idempotency_key) = (self.now_ms(), format!("{key}-{}", advice.position));
        let add_record = |result| {
            let (gateway, position) = (receiver.get_member().into(), advice.position);
            let idempotency_key = idempotency_key.clone();
            let presentation = AdvicePresentation { gateway, position, idempotency_key, result };
            self.add_record(start_ms, Event::AdvicePresentation(presentation));
        };
        // The recording can end before the response.
        add_record(None);
        for result in receiver.verify_advices(&[advice], &idempotency_key).await.unwrap_or_default()
        {
            add_record(Some(result.map_err(|problem| problem.kind)));
        }
    }
}
