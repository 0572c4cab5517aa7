//! A cluster in which the gateway of m01 and one operator reach the ledger nodes through proxies.

use curlew::cluster::{Node, stop_nodes};
use curlew_faults::disk::{clear_directory, copy_directory};
use curlew_faults::proxy::ProxyGroup;
use curlew_node::config::{AuditorConfig, ConfigFile, GatewayConfig, LedgerConfig, OperatorConfig};
use curlew_operator::deployment::files::{read_toml, write_json, write_toml};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::harness::{BackgroundProcess, TestCluster, wait_until};

/// The most of the 7 ledger nodes that may be faulty.
const STALE_NODES: [&str; 2] = ["f01-ledger", "f02-ledger"];

pub struct TestNetwork {
    /// The links to [`STALE_NODES`].
    pub stale_links: ProxyGroup,
    /// The links to the other ledger nodes.
    pub current_links: ProxyGroup,
    consensus_links: ProxyGroup,
    processes: Vec<BackgroundProcess>,
    /// Tomorrow, on which a member that joins during the test is eligible.
    pub date: String,
    pub cluster: TestCluster,
    pub runtime: Runtime,
}

impl TestNetwork {
    /// Starts with two payments that pass every rule, and a backup of the gateway.
    pub fn start() -> Self {
        let mut network = Self::create("");
        network.submit_payments("first.csv", &["listed,m01,m02,D,SECOND", "first,m02,m01,D,C"]);
        network.wait_for_exposure("pass");
        network.back_up_gateway();
        network
    }

    /// Starts a cluster with the further `options` of `cluster up`.
    pub fn create(options: &str) -> Self {
        let cluster = TestCluster::create();
        cluster.write_file("first.txt", "FIRST\n");
        let limits =
            "member,counterparty,currency,transaction_limit,daily_limit\n*,*,EUR,100,100\n";
        cluster.write_file("limits.csv", limits);
        let arguments = "cluster up --firms 7 --auditors-per-firm 1 --members 2 --limits limits.csv \
                         --sanctions first.txt --checkpoint-interval 1s --statement-window 1h";
        cluster.run_command(&format!("{arguments} {options}")).expect_success();
        let (stale_links, current_links, consensus_links, processes) = Default::default();
        let tomorrow = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(24);
        let date = tomorrow.strftime("%F").to_string();
        let runtime = Runtime::new().unwrap();
        Self { stale_links, current_links, consensus_links, processes, date, cluster, runtime }
    }

    /// Copies the disk of the gateway, and restarts it behind the proxies.
    pub fn back_up_gateway(&mut self) {
        stop_nodes(&[self.get_node("m01")]).unwrap();
        let backup = self.cluster.get_path("backup");
        copy_directory(&self.get_node("m01").data_directory(), &backup).unwrap();
        self.redirect_readers();
        self.cluster.run_command("cluster start m01").expect_success();
    }

    /// Keeps [`STALE_NODES`] at their present height while `action` runs, and afterwards.
    pub fn run_without_stale_nodes<T>(&mut self, action: impl FnOnce(&Self) -> T) -> T {
        let stale_nodes = STALE_NODES.map(|name| self.get_node(name));
        stop_nodes(&stale_nodes).unwrap();
        let result = action(self);
        stale_nodes.iter().for_each(|node| self.start_without_peers(node));
        result
    }

    /// Has m02 exceed its daily limit, and writes that payment's advice to `breach.json`.
    pub fn submit_breach(&self) {
        self.submit_payments("breach.csv", &["breach,m02,m01,D,C"]);
        let advice = self.cluster.run_command("advice create breach.csv").expect_success();
        self.cluster.write_file("breach.json", advice);
    }

    /// Closes the day, and restarts the gateway with that index, but without the ledger and its roster.
    pub fn restart_gateway_without_roster(&mut self) {
        self.cluster.run_command("schedule set --statement-window 1s").expect_success();
        self.cluster.run_command(&format!("day close {}", self.date)).expect_success();
        let arguments = format!("day report {} --config cluster/clients/m01.toml", self.date);
        self.cluster.run_offline(&arguments).expect_success();
        self.processes.pop();
        let gateway = self.get_node("m01");
        std::fs::remove_file(gateway.data_directory().join("roster")).unwrap();
        self.current_links.set_cut(true);
        self.spawn_node("gateway", &gateway);
    }

    /// Changes the answer of every read. Returns the position of the new member's payment.
    pub fn change_answers(&self) -> u64 {
        let cluster = &self.cluster;
        cluster.run_command("member add --wait").expect_success();
        let position = self.submit_payments("later.csv", &["new,m03,m01,D,C"]);
        self.wait_for_exposure("fail");
        let advice =
            cluster.run_command("advice create later.csv --payment-id new").expect_success();
        let statement = json!({
            "member": "m01", "currency": "EUR", "settlement_date": self.date,
            "opening_balance": "0", "closing_balance": "0",
        });
        cluster.write_file("advice.json", advice);
        cluster.write_file("statement.json", statement.to_string());
        cluster.write_file("ids.json", r#"["listed"]"#);
        cluster.write_payments("own.csv", &[format!("own,m01,m02,D,SECOND,1,EUR,{}", self.date)]);
        cluster.write_file("payment.json", json!(cluster.read_payments("own.csv")[0]).to_string());
        cluster.write_file("second.txt", "FIRST\nSECOND\n");
        for arguments in [
            "policy set --sanctions second.txt",
            "reaudit --rule sanctions --wait",
            "schedule set --retention 10y",
            &format!("day cut-off {}", self.date),
        ] {
            cluster.run_command(arguments).expect_success();
        }
        position
    }

    /// Restarts the auditors, and returns the proxies through which they reach each other.
    pub fn redirect_auditors(&self) -> ProxyGroup {
        let (mut links, mut genesis) =
            (ProxyGroup::default(), self.cluster.open_cluster().genesis().clone());
        for auditor in &mut genesis.auditors {
            self.runtime.block_on(links.redirect_address(&mut auditor.address)).unwrap();
        }
        let genesis_file = self.cluster.get_path("auditor-genesis.json");
        write_json(&genesis_file, &genesis).unwrap();
        let nodes = Vec::from_iter(genesis.auditors.iter().map(|it| self.get_node(&it.name)));
        stop_nodes(&nodes).unwrap();
        for node in &nodes {
            let mut config: AuditorConfig = read_toml(&node.config_file()).unwrap();
            config.node.genesis_file = genesis_file.clone();
            write_toml(&node.config_file(), &config).unwrap();
        }
        let names = Vec::from_iter(nodes.iter().map(|node| &*node.name)).join(" ");
        self.cluster.run_command(&format!("cluster start {names}")).expect_success();
        links
    }

    /// Stops and returns the stale nodes.
    pub fn stop_stale_nodes(&mut self) -> [Node; 2] {
        self.processes.drain(..STALE_NODES.len());
        STALE_NODES.map(|name| self.get_node(name))
    }

    /// Restarts the gateway from its backup.
    pub fn restore_gateway(&mut self) {
        let gateway = self.get_node("m01");
        stop_nodes(std::slice::from_ref(&gateway)).unwrap();
        clear_directory(&gateway.data_directory()).unwrap();
        copy_directory(&self.cluster.get_path("backup"), &gateway.data_directory()).unwrap();
        self.spawn_node("gateway", &gateway);
    }

    fn get_node(&self, name: &str) -> Node {
        self.cluster.open_cluster().get_node(name).unwrap().clone()
    }

    /// Submits 60 EUR for each of `rows`, and returns the position of the first.
    pub fn submit_payments(&self, file_name: &str, rows: &[&str]) -> u64 {
        let rows = Vec::from_iter(rows.iter().map(|row| format!("{row},60.00,EUR,{}", self.date)));
        self.cluster.write_payments(file_name, &rows);
        let results = self.cluster.run_command(&format!("submit {file_name} --wait")).expect_rows();
        results[0]["position"].as_u64().unwrap()
    }

    fn wait_for_exposure(&self, expected: &str) {
        wait_until("a checkpoint judges m02", || {
            let rows = self
                .cluster
                .run_command(&format!("day report {} --member m02", self.date))
                .expect_rows();
            rows.into_iter().find(|row| row["daily_exposure"] == expected)
        });
    }

    /// Gives the stopped gateway and `operator.toml` a genesis with the addresses of the proxies.
    fn redirect_readers(&mut self) {
        let mut genesis = self.cluster.open_cluster().genesis().clone();
        for (index, firm) in genesis.firms.iter_mut().enumerate() {
            let is_stale = index < STALE_NODES.len();
            let links = if is_stale { &mut self.stale_links } else { &mut self.current_links };
            self.runtime.block_on(links.redirect_address(&mut firm.ledger_address)).unwrap();
        }
        let genesis_file = self.cluster.get_path("genesis.json");
        write_json(&genesis_file, &genesis).unwrap();
        let config_file = self.get_node("m01").config_file();
        let mut config: GatewayConfig = read_toml(&config_file).unwrap();
        config.node.genesis_file = genesis_file.clone();
        write_toml(&config_file, &config).unwrap();
        let operator =
            OperatorConfig::load(&self.cluster.get_path("cluster/operators/f03.toml")).unwrap();
        let operator = OperatorConfig { genesis_file, ..operator };
        write_toml(&self.cluster.get_path("operator.toml"), &operator).unwrap();
    }

    fn start_without_peers(&mut self, node: &Node) {
        let mut genesis = self.cluster.open_cluster().genesis().clone();
        self.consensus_links.set_cut(true);
        for firm in &mut genesis.firms {
            let redirection = self.consensus_links.redirect_address(&mut firm.consensus_address);
            self.runtime.block_on(redirection).unwrap();
        }
        let mut config: LedgerConfig = read_toml(&node.config_file()).unwrap();
        config.consensus_listen_address.set_port(0);
        config.node.genesis_file = node.directory.join("genesis.json");
        write_json(&config.node.genesis_file, &genesis).unwrap();
        write_toml(&node.config_file(), &config).unwrap();
        self.spawn_node("ledger", node);
        wait_until("the stale node has its blocks", || {
            crate::harness::disks::read_metric(node, "curlew_consensus_height").filter(|&it| it > 0)
        });
    }

    /// Unlike `cluster start`, it does not wait for readiness.
    fn spawn_node(&mut self, role: &str, node: &Node) {
        let mut command = self.cluster.build_command(&format!("{role} run --config"));
        command.arg(node.config_file()).stderr(std::fs::File::create(node.log_file()).unwrap());
        self.processes
            .push(BackgroundProcess::spawn(&mut command, &self.cluster.get_path("stdout")));
    }
}
