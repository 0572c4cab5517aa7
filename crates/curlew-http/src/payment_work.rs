//! The derivation of the screening keys of a request's payments, whose cost follows from their text and not from their number.

use std::time::Duration;

use curlew_api::PaymentRecord;
use tokio::sync::OwnedSemaphorePermit;

use crate::RequestWork;
use crate::body::BodyReader;
use crate::error::ApiError;

/// The longest time for the keys of one request. 4,096 ordinary payments take a tenth of it.
const MAX_DERIVATION_TIME: Duration = Duration::from_secs(5);
const VALUE_TIME: Duration = Duration::from_micros(3);
/// From this offset on, each byte of a value can end the address of a wallet.
const FIRST_WINDOW_OFFSET: usize = 25;
/// The time for the checksums of all addresses that end at one byte.
const WINDOW_TIME: Duration = Duration::from_micros(15);
/// A payment with longer lists is refused before any key is derived.
const MAX_WINDOW_COUNT: usize = 1 << 16;
/// A payment keeps at most this many candidate keys, for each of two encodings.
const MAX_KEY_COUNT: usize = 1024;
const KEY_BYTES: usize = 2 * size_of::<curlew_rules::ScreeningKey>();
/// A payment has room for the keys of the largest size class, and is copied on its way to the backend.
const PAYMENT_BYTES: usize = 3 << 10;

/// What the keys of a payment cost if its text is of the worst kind.
#[derive(Default)]
pub(crate) struct KeyCost {
    pub time: Duration,
    byte_count: usize,
}

impl KeyCost {
    pub fn estimate(record: &PaymentRecord) -> Self {
        let lines = [&record.address_lines, &record.address_words, &record.other_address_lines];
        let values =
            record.iter_parties().map(|it| it.2).chain(lines.into_iter().flatten().map(|it| &**it));
        let (value_count, window_count) = values.fold((0, 0), |(values, windows), text| {
            (values + 1, windows + text.len().saturating_sub(FIRST_WINDOW_OFFSET))
        });
        let window_count = window_count.min(MAX_WINDOW_COUNT);
        Self {
            time: VALUE_TIME * value_count as u32 + WINDOW_TIME * window_count as u32,
            byte_count: PAYMENT_BYTES + KEY_BYTES * (value_count + window_count).min(MAX_KEY_COUNT),
        }
    }
}

impl RequestWork {
    /// Like [`Self::map_items`], for a `function` that derives the keys of the payment that `get_record` returns. The
    /// permit stands for the memory of those keys.
    pub(crate) async fn map_payments<Item: Send + 'static, T: Send + 'static>(
        &mut self,
        reader: &BodyReader,
        items: Vec<Item>,
        get_record: impl Fn(&Item) -> Option<&PaymentRecord>,
        function: impl FnMut(Item) -> T + Send + 'static,
    ) -> Result<(Vec<T>, OwnedSemaphorePermit), ApiError> {
        let estimate_cost = |item| get_record(item).map(KeyCost::estimate).unwrap_or_default();
        let (times, byte_counts): (_, Vec<_>) =
            items.iter().map(estimate_cost).map(|it| (it.time, it.byte_count)).unzip();
        let permit = reader.reserve_derived_bytes(byte_counts.into_iter().sum())?;
        Ok((self.map_estimated_items(items, times, MAX_DERIVATION_TIME, function).await?, permit))
    }
}
