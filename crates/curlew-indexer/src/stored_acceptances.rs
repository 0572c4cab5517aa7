//! The gateway's copy of the certified acceptances whose verdicts are late. A holder that has restarted
//! without the ledger votes only once it gets one.

use std::collections::BTreeMap;
use std::io;

use curlew_beacon::BeaconKeyCertificate;
use curlew_messages::block::CertifiedEvent;
use curlew_messages::codec::Stored;
use serde::{Deserialize, Serialize};

use crate::index::{Index, Table};

pub(crate) const KEY: &[u8] = b"stored-acceptances";

/// One row of the index.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredAcceptances {
    /// The key that verifies `events`.
    pub beacon_key: Option<BeaconKeyCertificate>,
    /// By the first position of a batch of the gateway's member, its latest acceptance.
    pub events: BTreeMap<u64, CertifiedEvent>,
}

impl Stored<'_> for StoredAcceptances {
    const FORMAT_VERSION: u8 = 1;
}

impl StoredAcceptances {
    /// Reads what earlier processes have stored in `index`.
    pub fn load(index: &Index) -> io::Result<Self> {
        Ok(index.get_row(Table::Progress, KEY)?.unwrap_or_default())
    }

    /// Replaces the row in `index`.
    pub fn write_row(&self, index: &Index) -> io::Result<()> {
        index.write(vec![(Table::Progress, KEY.to_vec(), self.to_stored())])
    }
}
