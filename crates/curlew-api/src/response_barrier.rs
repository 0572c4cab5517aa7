//! The API's guarantee that a kill of a gateway undoes nothing that it has served.

/// Holds a server's responses until the state that they may show is logged.
pub trait ResponseBarrier {
    /// Waits until all earlier writes survive a kill of the process, or until the disk has proved too slow for that.
    /// It precedes each authenticated response, and each chunk of a streamed one.
    fn wait_for_write_log(&self) -> impl Future<Output = ()> + Send;
}
