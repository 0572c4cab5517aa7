//! Every endpoint and every command, each with a fragment that only its current answer contains.
//!
//! `DATE` is the open day, `POSITION` the position of the new member's payment, and `KEY` a new key.

/// The path in the OpenAPI description, the request's target, the file with its body, and the fragment.
#[rustfmt::skip]
pub const REQUESTS: &[(&str, &str, Option<&str>, &str)] = &[
    ("get /v1/payments", "payments?payment_id=listed", None, r#""verdict":"fail""#),
    ("post /v1/payments/lookup", "payments/lookup", Some("ids.json"), r#""verdict":"fail""#),
    ("post /v1/payments/check", "payments/check", Some("payment.json"), r#""sanctions":"fail""#),
    ("get /v1/verdicts", "verdicts", None, "m03"),
    ("get /v1/verdicts", "verdicts?from=POSITION", None, "m03"),
    ("get /v1/verdicts", "verdicts?member=m03", None, r#""member":"m03""#),
    ("get /v1/verdicts", "verdicts?failed=true&member=m01&date=DATE", None, "fail"),
    ("get /v1/verdicts/stream", "verdicts/stream?from=POSITION", None, "m03"),
    ("get /v1/certificates/{position}", "certificates/POSITION", None, "claims"),
    ("post /v1/statements/check", "statements/check", Some("statement.json"), "discrepancy"),
    ("get /v1/days/{date}", "days/DATE", None, "fail"),
    ("get /v1/days/{date}/headroom", "days/DATE/headroom", None, r#""policy_version":3"#),
    ("get /v1/days/{date}/totals", "days/DATE/totals", None, "m03"),
    ("get /v1/days/{date}/exposure", "days/DATE/exposure", None, "fail"),
    ("get /v1/days/{date}/certificate", "days/DATE/certificate?member=m02&currency=EUR", None, r#""fail""#),
    ("get /v1/reaudits", "reaudits", None, "sanctions"),
    ("get /v1/reaudits/verdicts", "reaudits/verdicts?rule=sanctions&policy_version=3", None, "fail"),
    ("get /v1/reaudits/certificate", "reaudits/certificate?rule=sanctions&policy_version=3&position=POSITION", None, "claims"),
    ("post /v1/advice/verify", "advice/verify?idempotency_key=key", Some("advice.json"), r#""sanctions":{"policy_version":3"#),
    ("get /v1/policy", "policy", None, r#""version":3"#),
    ("get /v1/policy/encoded", "policy/encoded", None, r#""curlew-policy-version":"3""#),
    ("get /v1/policy/versions", "policy/versions", None, r#""version":3"#),
    ("get /v1/members", "members", None, "m03"),
    ("get /v1/status", "status", None, r#""policy_version":3"#),
    ("get /v1/overview", "overview", None, r#""accepted_count":4"#),
    ("get /v1/holders", "holders?unavailable_auditors=f01-a1,f02-a1,f03-a1,f04-a1,f05-a1,f06-a1,f07-a1", None, r#""0":4"#),
    ("get /v1/holders/{position}", "holders/POSITION", None, "live_holders"),
];

/// The endpoints that write, or whose answer is constant. `phases` has those that read the gateway's own payments.
pub const OTHER_ENDPOINTS: &[&str] = &[
    "post /v1/payments",
    "post /v1/payments/void",
    "post /v1/statements",
    "post /v1/advice",
    "post /v1/viewer-tokens",
    "get /v1/genesis",
];

/// The commands that read with a member's or with an operator's configuration.
pub const SHARED_COMMANDS: &[(&str, &str)] = &[
    ("verdicts", "m03"),
    ("verdicts --failed --member m01", "fail"),
    ("certificate POSITION", "claims"),
    ("certificate --failed --member m01", "claims"),
    ("certificate POSITION --rule sanctions --policy-version 3", "claims"),
    ("day report DATE", "fail"),
    ("day exposure DATE", "fail"),
    ("day certificate DATE --member m02 --currency EUR", r#""fail""#),
    ("policy show", r#""version":3"#),
    ("policy show --versions", r#""version":3"#),
    ("holders --position POSITION", "live_holders"),
];

pub const MEMBER_COMMANDS: &[(&str, &str)] = &[
    ("lookup first.csv --failed", "fail"),
    ("check own.csv", r#""sanctions":"fail""#),
    ("exposure DATE", "m03"),
    ("day totals DATE", "m03"),
    ("advice verify advice.json --idempotency-key key", "m03"),
];

pub const OPERATOR_COMMANDS: &[(&str, &str)] = &[
    ("status", r#""rule":"sanctions""#),
    ("schedule show", "10years"),
    ("member list", "m03"),
    ("reaudit --rule sanctions --policy-version 3", "fail"),
];

/// The other commands that need the ledger's current state, and so must fail without it. The first two
/// ask for the values that the stale nodes have.
pub const OTHER_OPERATOR_COMMANDS: &[&str] = &[
    "schedule set --retention never",
    "policy set --sanctions first.txt",
    "auditor list",
    "auditor add --firm f01 --part f08/nodes/f08-b/public.json",
    "auditor remove f01-a1",
    "auditor replace f01-a1 --part f08/nodes/f08-b/public.json",
    "auditor move f01-a1 --address 127.0.0.1:1",
    "firm list",
    "firm add --part f08/public.json",
    "firm remove f01",
    "firm rotate-keys f01 --ledger-key KEY --consensus-key KEY",
    "firm move f01 --ledger 127.0.0.1:1 --consensus 127.0.0.1:2",
    "firm declare-lost f01",
    "firm rotate-operator-key f01 --public-key KEY",
    "member add --part m04/public.json",
    "member remove m03",
    "gateway rotate-key m03 --public-key KEY",
    "day cut-off DATE",
    "day close DATE",
    "day confirm DATE",
    "protocol prepare 5",
    "protocol activate 5",
    "protocol require 4",
    "refresh",
    "write-off 1",
];

/// The commands that do not read the ledger, or only through the endpoints above.
pub const OTHER_COMMANDS: &[&str] = &[
    "demo",
    "cluster",
    "init",
    "genesis",
    "auditor accept-disk",
    "gateway accept-disk",
    "auditor run",
    "ledger",
    "gateway run",
    "gateway restore-advices",
    "submit",
    "void",
    "statement submit",
    "advice create",
    "validate",
    "verify",
    "screen",
    // It reports on a halted ledger too, and says so unless a quorum confirms its roster.
    "protocol status",
    // It reports what the ledger nodes observe, also in a stall, and no fact of the ledger.
    "diagnose",
    "web",
    "bench",
    "generate",
    "completions",
];
