//! Drives a rustls handshake over a socket, and hands its keys to the [`RecordLayer`].
//!
//! It never reads past the end of a record, so no byte of the session stays in its buffer.

use std::ops::DerefMut;

use rustls::Error;
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::ConnectionError;
use crate::records::{HEADER_BYTES, RecordLayer, parse_record_length};

/// The most bytes that one side sends in a row, or that rustls leaves unprocessed. A flight has under 2 KiB.
const MAX_FLIGHT_BYTES: usize = 1 << 14;

/// What rustls implements separately for the client and the server.
pub(crate) trait Side: DerefMut<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data;

    fn process_records<'c, 'i>(
        &'c mut self,
        incoming: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn into_record_layer(self) -> Result<RecordLayer, ConnectionError>;
}

macro_rules! implement_side {
    ($connection:ty, $data:ty) => {
        impl Side for $connection {
            type Data = $data;

            fn process_records<'c, 'i>(
                &'c mut self,
                incoming: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(incoming)
            }

            fn into_record_layer(self) -> Result<RecordLayer, ConnectionError> {
                Ok(RecordLayer::new(self.dangerous_into_kernel_connection()?))
            }
        }
    };
}

implement_side!(UnbufferedClientConnection, ClientConnectionData);
implement_side!(UnbufferedServerConnection, ServerConnectionData);

/// Runs the handshake of `tls`. After a failure it sends the alert that rustls has queued.
pub(crate) async fn complete_handshake(
    tls: &mut impl Side,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<(), ConnectionError> {
    let (mut incoming, mut outgoing) = (Vec::new(), Vec::new());
    loop {
        let result = process_input(tls, &mut incoming, &mut outgoing);
        if result.is_err() && tls.wants_write() {
            let _ = process_step(tls, &mut incoming, &mut outgoing);
        }
        let written = socket.write_all(&std::mem::take(&mut outgoing)).await;
        result?;
        written?;
        if !tls.is_handshaking() {
            return Ok(());
        }
        if incoming.len() > MAX_FLIGHT_BYTES {
            return Err(Error::PeerSentOversizedRecord.into());
        }
        incoming.extend(read_record(socket).await?);
    }
}

/// Lets `tls` consume `incoming`, and appends what it sends to `outgoing`.
fn process_input(
    tls: &mut impl Side,
    incoming: &mut Vec<u8>,
    outgoing: &mut Vec<u8>,
) -> Result<(), ConnectionError> {
    while process_step(tls, incoming, outgoing)? {}
    Ok(())
}

/// Returns whether `tls` has further steps without more input.
fn process_step(
    tls: &mut impl Side,
    incoming: &mut Vec<u8>,
    outgoing: &mut Vec<u8>,
) -> Result<bool, ConnectionError> {
    let UnbufferedStatus { discard, state } = tls.process_records(incoming);
    let result = state.map_err(ConnectionError::from).and_then(|state| match state {
        ConnectionState::EncodeTlsData(mut state) => {
            let mut record = [0; MAX_FLIGHT_BYTES];
            let length = state.encode(&mut record).map_err(std::io::Error::other)?;
            outgoing.extend(&record[..length]);
            Ok(true)
        }
        ConnectionState::TransmitTlsData(state) => {
            state.done();
            Ok(true)
        }
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => Ok(false),
        _ => Err(ConnectionError::Closed),
    });
    incoming.drain(..discard);
    result
}

async fn read_record(socket: &mut (impl AsyncRead + Unpin)) -> Result<Vec<u8>, ConnectionError> {
    let mut record = vec![0; HEADER_BYTES];
    socket.read_exact(&mut record).await?;
    record.resize(parse_record_length(&record)?.expect("the header is complete"), 0);
    socket.read_exact(&mut record[HEADER_BYTES..]).await?;
    Ok(record)
}

/// Sends `data` in a record of its own.
pub(crate) async fn send_record(
    records: &mut RecordLayer,
    socket: &mut (impl AsyncWrite + Unpin),
    data: &[u8],
) -> Result<(), ConnectionError> {
    let mut ciphertext = Vec::new();
    records.encrypt([data], &mut ciphertext)?;
    Ok(socket.write_all(&ciphertext).await?)
}

/// Receives one record, which must have `LENGTH` bytes of data.
pub(crate) async fn receive_record<const LENGTH: usize>(
    records: &mut RecordLayer,
    socket: &mut (impl AsyncRead + Unpin),
) -> Result<[u8; LENGTH], ConnectionError> {
    let mut data = Vec::new();
    records.decrypt(&mut read_record(socket).await?, |content| {
        data = content.to_vec();
        Ok(())
    })?;
    let actual = data.len();
    data.try_into().or(Err(ConnectionError::GreetingLength { expected: LENGTH, actual }))
}
