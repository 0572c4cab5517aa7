//! The decoding of newline-delimited JSON responses.

use serde::de::DeserializeOwned;

use crate::ClientError;
use crate::attempt::{Attempt, Response};

const MAX_LINE_BYTES: usize = 64 << 10;

/// Reads the documents of a streamed response.
pub(crate) struct LineReader {
    response: Response,
    decoder: LineDecoder,
}

impl LineReader {
    pub fn new(response: Response) -> Self {
        Self { response, decoder: LineDecoder::default() }
    }

    /// Returns the documents that the next chunk completes, or `None` at the end of the response.
    pub async fn read_batch<T: DeserializeOwned>(
        &mut self,
        attempt: &Attempt,
    ) -> Result<Option<Vec<T>>, ClientError> {
        let chunk = attempt.read_chunk(&mut self.response).await?;
        chunk.map(|chunk| self.decoder.decode_chunk(&chunk)).transpose()
    }
}

#[derive(Default)]
pub(crate) struct LineDecoder {
    buffer: Vec<u8>,
}

impl LineDecoder {
    pub fn decode_chunk<T: DeserializeOwned>(
        &mut self,
        chunk: &[u8],
    ) -> Result<Vec<T>, ClientError> {
        self.buffer.extend_from_slice(chunk);
        let length = self.buffer.iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
        // One UTF-8 check of the chunk is faster than one for each string.
        let lines = str::from_utf8(&self.buffer[..length]).map_err(ClientError::from_response)?;
        let documents: Result<_, _> =
            serde_json::Deserializer::from_str(lines).into_iter().collect();
        self.buffer.drain(..length);
        if self.buffer.len() > MAX_LINE_BYTES {
            return Err(ClientError::from_response(format!("line exceeds {MAX_LINE_BYTES} bytes")));
        }
        documents.map_err(ClientError::from_response)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn chunk_boundaries_have_no_effect(expected: Vec<String>, chunk_length in 1..200_usize) {
            let text: String =
                expected.iter().map(|line| serde_json::to_string(line).unwrap() + "\n").collect();
            let mut decoder = LineDecoder::default();
            let chunks = text.as_bytes().chunks(chunk_length);
            let actual: Vec<String> =
                chunks.flat_map(|chunk| decoder.decode_chunk(chunk).unwrap()).collect();
            prop_assert_eq!(actual, expected);
        }
    }

    #[test]
    fn unterminated_line_is_bounded() {
        let mut decoder = LineDecoder::default();
        assert!(decoder.decode_chunk::<u64>(&[b'1'; MAX_LINE_BYTES]).unwrap().is_empty());
        assert!(decoder.decode_chunk::<u64>(b"1").is_err());
    }
}
