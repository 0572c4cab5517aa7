//! Progress bars on stderr. They are drawn only on a terminal, and cleared when dropped.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// How often progress is printed when stderr is not a terminal.
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

/// Paces the lines that replace a progress bar when stderr is not a terminal.
pub struct NoticeTimer {
    due_time: Instant,
}

impl NoticeTimer {
    /// Makes the first line due after one interval.
    pub fn start() -> Self {
        Self { due_time: Instant::now() + NOTICE_INTERVAL }
    }

    /// Returns whether the caller should now print the progress of `bar` as a line.
    pub fn poll_notice(&mut self, bar: &ProgressBar) -> bool {
        let is_due = bar.is_hidden() && Instant::now() >= self.due_time;
        if is_due {
            self.due_time += NOTICE_INTERVAL;
        }
        is_due
    }
}

/// Shows the progress of `total` steps.
pub fn create_bar(message: &'static str, total: u64) -> ProgressBar {
    let template = "{msg} [{bar:30}] {human_pos}/{human_len} {elapsed}";
    configure_bar(ProgressBar::new(total), message, template)
}

/// Shows the progress of a long task as a percentage, with an estimate of the remaining time.
pub fn create_estimating_bar(message: &'static str) -> ProgressBar {
    let template = "{msg} [{bar:30}] {percent}% {elapsed}, about {eta} left";
    configure_bar(ProgressBar::new(1), message, template)
}

/// Shows the progress of a long task with a message that the caller keeps current.
pub fn create_message_bar(message: &'static str) -> ProgressBar {
    let template = "[{bar:30}] {elapsed} {wide_msg}";
    configure_bar(ProgressBar::new(1), message, template)
}

/// Shows the progress of a task whose length is unknown.
pub fn create_spinner(message: &'static str) -> ProgressBar {
    configure_bar(ProgressBar::no_length(), message, "{spinner} {msg} {elapsed}")
}

fn configure_bar(bar: ProgressBar, message: &'static str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = bar
        .with_style(style.progress_chars("=> "))
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    if !bar.is_hidden() {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar
}
