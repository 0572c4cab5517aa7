//! nginx in front of the gateway of m01.

use std::net::{TcpListener, TcpStream};
use std::process::Command;

use curlew_client::ClientConfig;

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

/// Serves the gateway at `/working`, a process that has stopped at `/stopped`, and a paused one at `/paused`.
pub struct Nginx {
    pub url: String,
    _process: BackgroundProcess,
    /// The kernel accepts its connections, and nothing answers them.
    _paused_listener: TcpListener,
}

impl Nginx {
    pub fn start(cluster: &TestCluster) -> Self {
        let gateway_url =
            ClientConfig::load(cluster.get_path("cluster/clients/m01.toml")).unwrap().url;
        let bind_listener = || TcpListener::bind("127.0.0.1:0").unwrap();
        let (paused_listener, address) = (bind_listener(), bind_listener().local_addr().unwrap());
        let (paused_address, directory) =
            (paused_listener.local_addr().unwrap(), cluster.get_path(""));
        let directory = directory.display();
        let temporary_paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
            .map(|name| format!("{name}_temp_path {directory}nginx-{name};"));
        // With `keepalive_requests`, every third request gets a GOAWAY.
        let config = format!(
            "daemon off; master_process off; pid {directory}nginx.pid; events {{}}
             http {{ access_log off; {} keepalive_requests 3; client_max_body_size 16m;
               proxy_http_version 1.1; proxy_ssl_protocols TLSv1.2 TLSv1.3;
               server {{ listen {address} ssl http2; ssl_protocols TLSv1.2 TLSv1.3;
                 ssl_certificate {directory}cluster/nodes/m01/tls.crt;
                 ssl_certificate_key {directory}cluster/nodes/m01/tls.key;
                 location /working/ {{ proxy_pass {gateway_url}/; }}
                 location /stopped/ {{ proxy_pass https://unix:{directory}absent.socket:/; }}
                 location /paused/ {{ proxy_pass https://{paused_address}/; }} }} }}",
            temporary_paths.concat()
        );
        cluster.write_file("nginx.conf", config);
        // Debian installs it outside the path of an ordinary user.
        let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap());
        let mut command = Command::new("nginx");
        command.env("PATH", path).arg("-c").arg(cluster.get_path("nginx.conf"));
        command.arg("-e").arg(cluster.get_path("nginx.log"));
        let process = BackgroundProcess::spawn(&mut command, &cluster.get_path("nginx.out"));
        wait_until("nginx listens", || TcpStream::connect(address).ok());
        Self {
            url: format!("https://{address}"),
            _process: process,
            _paused_listener: paused_listener,
        }
    }
}
