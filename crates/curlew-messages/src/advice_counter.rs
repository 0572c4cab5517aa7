//! The messages by which ledger nodes store the write count of a gateway's advice log.
//!
//! A gateway sends each counter either to every ledger node, or to one auditor, the *collector*. That merges the
//! counters of many gateways, and is trusted with nothing.

use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::ids::MAX_FIRM_COUNT;
use crate::{FirmId, NodeId};

/// The most counters that a collector sends in one message.
pub const MAX_WRITE_COUNT: usize = 1024;

/// The number of writes to a gateway's advice log, under randomized authenticated encryption with its
/// member's key. No two are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedCounter(#[serde(with = "serde_bytes")] pub [u8; 40]);

/// A secret that one ledger node shares with one gateway process.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CounterKey(#[serde(with = "serde_bytes")] pub [u8; 32]);

/// A MAC under a [`CounterKey`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CounterMac(#[serde(with = "serde_bytes")] pub [u8; 16]);

/// What a gateway asks a ledger node or an auditor to do with its stored counter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CounterSwap {
    /// Repeated in the reply.
    pub request_id: u64,
    /// The new value, or `None` to keep the stored one.
    pub counter: Option<SealedCounter>,
}

/// A gateway's next counter, for a collector.
#[derive(Clone, Serialize, Deserialize)]
pub struct CollectionRequest {
    /// Repeated in the reply.
    pub request_id: u64,
    /// The new value.
    pub counter: SealedCounter,
    /// For each ledger node, the MAC of `counter` and the value that it must replace.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub macs: Vec<(FirmId, CounterMac)>,
}

/// One ledger node's part of a [`CollectionRequest`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CounterWrite {
    /// The gateway process.
    pub process: NodeId,
    /// The new value.
    pub counter: SealedCounter,
    /// The MAC of `counter` and the value that it must replace.
    pub mac: CounterMac,
}

/// A collector's message to a ledger node.
#[derive(Clone, Serialize, Deserialize)]
pub struct CounterWrites {
    /// Repeated in the reply.
    pub round: u64,
    /// The writes, in the order of their arrival.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_WRITE_COUNT, _, _>")]
    pub writes: Vec<CounterWrite>,
}

/// A ledger node's reply to [`CounterWrites`].
#[derive(Clone, Serialize, Deserialize)]
pub struct CounterWriteResults {
    /// The request.
    pub round: u64,
    /// The node's answer to [`GetHeight`](crate::message::Message::GetHeight) when the request arrived.
    pub height: Option<u64>,
    /// For each write that is durable, the MAC of its counter and `height`.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_WRITE_COUNT, _, _>")]
    pub macs: Vec<Option<CounterMac>>,
}

/// One ledger node's statement that a counter is durable.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct CounterReceipt {
    /// The node's firm.
    pub firm: FirmId,
    /// [`CounterWriteResults::height`].
    pub height: Option<u64>,
    /// The MAC of the counter and `height`.
    pub mac: CounterMac,
}

/// A collector's reply to a [`CollectionRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub struct CounterReceipts {
    /// The request.
    pub request_id: u64,
    /// The receipts, unverified.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub receipts: Vec<CounterReceipt>,
}
