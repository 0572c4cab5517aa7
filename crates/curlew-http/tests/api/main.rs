//! Tests of the server and the client over loopback, against an in-memory backend.

mod connections;
mod errors;
mod failover;
mod finality;
mod memory;
mod messages;
mod openapi;
mod overload;
mod resources;
mod revocation;
mod statements;
mod submission;
mod support;
mod verdicts;
mod web_page;
