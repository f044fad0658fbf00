//! Real answers, checked against the description that the station serves.

use quiet_mesh_client::FenceReport;
use quiet_mesh_core::Role;
use quiet_mesh_core::reports::{Acknowledgement, CampKey, Form};
use serde_json::{Value, json};

use crate::fixture::*;
use crate::orders::with_orders;

struct Description(Value);

impl Description {
    fn check(&self, pointer: &str, value: &Value) -> Result<(), String> {
        let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
        compiler.add_resource("urn:api", self.0.clone()).unwrap();
        let location = format!("urn:api#{pointer}")
            .replace('{', "%7B")
            .replace('}', "%7D");
        let schema = compiler.compile(&location, &mut schemas).unwrap();
        schemas
            .validate(value, schema)
            .map_err(|error| format!("{error:#}"))
    }

    /// Makes a request whose response must have `code` and fit the description.
    fn ask(&self, site: &Site, id: u16, line: &str, body: &str, code: u16) -> Value {
        let (got, answer) = site.http(id, line, body);
        assert_eq!(got, code, "{line}: {answer}");
        let answer = serde_json::from_str(&answer).unwrap();
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let path = match path.rsplit_once('/').unwrap().0 {
            "/v1/runs" => "/v1/runs/{run}",
            "/v1/orders" => "/v1/orders/{id}",
            _ => path,
        };
        let (path, method) = (path.replace('/', "~1"), method.to_lowercase());
        let operation = format!("/paths/{path}/{method}");
        let json = "content/application~1json/schema";
        for (name, _) in form_urlencoded::parse(query.as_bytes()) {
            let parameters = self.0.pointer(&format!("{operation}/parameters")).unwrap();
            let mut parameters = parameters.as_array().unwrap().iter();
            assert!(parameters.any(|it| it["name"] == *name));
        }
        if !body.is_empty() {
            let body = serde_json::from_str(body).unwrap();
            let fits = self.check(&format!("{operation}/requestBody/{json}"), &body);
            assert_eq!(fits.is_ok(), code != 400, "{body}");
        }
        let response = match code {
            200 => format!("{operation}/responses/{code}"),
            _ => {
                let listed = self
                    .0
                    .pointer(&format!("{operation}/responses/{code}/$ref"));
                listed.unwrap().as_str().unwrap()[1..].to_owned()
            }
        };
        self.check(&format!("{response}/{json}"), &answer).unwrap();
        answer
    }
}

#[test]
fn every_kind_of_answer_fits_the_description() {
    let mut roles = [Role::Rover; 5];
    roles[4] = Role::Relay;
    let mut site = Site::start(&with_orders(roster(&roles)));
    let api = Description(serde_json::from_str(&site.http(0, "GET /openapi.json", "").1).unwrap());
    assert_eq!(api.0["info"]["version"], env!("CARGO_PKG_VERSION"));
    let submit = "POST /v1/inputs";
    api.ask(&site, 0, submit, r#"{"add":5,"key":"a"}"#, 200);
    api.ask(&site, 0, submit, r#"{"field":"priority","set":9}"#, 200);
    api.ask(&site, 0, submit, r#"{"add":6,"key":"a"}"#, 422);
    api.ask(&site, 4, submit, r#"{"add":6}"#, 409);
    api.ask(&site, 0, submit, r#"{"add":4294967295}"#, 422);
    api.ask(&site, 0, submit, r#"{"add":"1"}"#, 400);
    api.ask(&site, 0, submit, r#"{"add":-6,"key":"b"}"#, 422);
    api.ask(&site, 0, submit, r#"{"field":"priority","set":null}"#, 200);
    let total = "POST /v1/total?wait=0";
    api.ask(&site, 3, total, r#"{"total":5}"#, 200);
    api.ask(&site, 3, total, r#"{"total":-5}"#, 400);
    api.ask(&site, 3, total, r#"{"total":5,"field":"priority"}"#, 422);
    api.ask(&site, 3, total, r#"{"total":5,"season":1}"#, 503);
    api.ask(&site, 0, "GET /v1/roster", "", 200);
    api.ask(&site, 0, "GET /v1/runs/latest", "", 404);
    api.ask(&site, 0, "GET /v1/runs/next?wait=0.001", "", 200);
    let fate = "GET /v1/fate?first_run=0&key=a&known_exclusions=0&wait=0";
    api.ask(&site, 0, fate, "", 200);
    api.ask(&site, 0, "POST /v1/reload", "", 200);

    let order = "POST /v1/orders";
    let sent = api.ask(&site, 0, order, r#"{"text":"go","to":1,"key":"a"}"#, 200);
    let ask_after = format!("GET /v1/orders/{}?wait=0", sent["id"].as_str().unwrap());
    api.ask(&site, 0, order, r#"{"text":"stay","key":"a"}"#, 422);
    let too_long = json!({ "text": "x".repeat(513) }).to_string();
    api.ask(&site, 0, order, &too_long, 422);
    api.ask(&site, 0, order, r#"{"to":1}"#, 400);
    assert_eq!(
        api.ask(&site, 2, &ask_after, "", 200)["status"],
        "no-record"
    );

    site.stop(1);
    site.add(2, 5, "k");
    site.play_through(0);
    site.start_stations([1]);
    site.restart_wiped(2);
    assert_eq!(api.ask(&site, 0, &ask_after, "", 200)["status"], "carried");
    let withdraw = format!("DELETE /v1/orders/{}", sent["id"].as_str().unwrap());
    assert_eq!(
        api.ask(&site, 0, &withdraw, "", 200)["status"],
        "withdrawing"
    );
    site.play_through(2);
    let page = api.ask(&site, 1, "GET /v1/runs?from=0", "", 200);
    assert!(page["runs"][0]["learned"].is_object() && page["runs"][1]["recovery"].is_object());
    api.ask(&site, 0, "GET /v1/runs/latest", "", 200);
    api.ask(&site, 0, "GET /v1/fate?first_run=0", "", 200);
    let unanswered = r#"{"add":5,"key":"k","unanswered":0,"epoch":0}"#;
    assert_eq!(
        api.ask(&site, 2, submit, unanswered, 409)["error"],
        "unsettled"
    );
    api.ask(&site, 0, "GET /v1/keys?run=0&epoch=0&before=9", "", 200);
    api.ask(&site, 0, "GET /v1/dropped?from=0", "", 200);
    for (body, code) in [
        (r#"{"resend":0}"#, 200),
        (r#"{"dismiss":[0]}"#, 200),
        ("{}", 400),
    ] {
        api.ask(&site, 0, "POST /v1/dropped", body, code);
    }
    api.ask(&site, 4, "GET /v1/status", "", 200);
    api.ask(&site, 0, "GET /v1/fence", "", 404);
    api.ask(&site, 0, "GET /v1/map", "", 200);
    let scenario = quiet_mesh_scenario::generate::fenced_canyon(4, 1_000.0, 1);
    let upkeep = scenario
        .layout()
        .unwrap()
        .unwrap()
        .upkeep(&Vec::from_iter(4..12));
    assert!(!upkeep.down.is_empty() && !upkeep.unserved.is_empty());
    let fence = json!(FenceReport {
        run: 0,
        origin: Some(quiet_mesh_core::Origin {
            lat: 36.0,
            lon: -112.0
        }),
        upkeep
    });
    api.check("/components/schemas/Fence", &fence).unwrap();
    (1..4).for_each(|id| site.stop(id));
    site.play_through(3);
    let abort = &api.ask(&site, 0, "GET /v1/runs/3", "", 200)["abort"];
    assert!(abort["reason"] == "too-few-rovers" && abort["rovers_heard"] == 1);
    site.air = None;
    await_alarm(&site.client(0), "the radio is down");
    api.ask(&site, 0, submit, r#"{"add":1}"#, 503);
    let mut status = api.ask(&site, 0, "GET /v1/status", "", 200);

    status["neighbours"] = json!([1]);
    assert!(api.check("/components/schemas/Status", &status).is_err());
    let metrics = site.client(0).metrics().unwrap();
    assert_says(
        &metrics,
        "quiet_mesh_runs_committed_total{station=\"0\"} 3\n",
    );
    assert_says(
        &metrics,
        "quiet_mesh_frames_discarded_total{cause=\"truncated\",station=\"0\"} 0\n",
    );
    assert!(metrics.contains("quiet_mesh_radio_attached{station=\"0\"} 0\n"));
}

#[test]
fn so_do_those_of_reports() {
    let mut scenario = canyon(3);
    scenario.class.reports = 16;
    let mut site = Site::provision(&quiet_mesh_testbed::roster_of(&scenario).unwrap());
    site.start_air_over(&scenario, quiet_mesh_radio::control::Clock::Virtual);
    site.start_stations(site.roster.clone().ids());
    let api = Description(serde_json::from_str(&site.http(0, "GET /openapi.json", "").1).unwrap());
    let fleet = site.roster.fleet(&Default::default()).unwrap();
    let answers = |key: &[u8]| {
        json!(Acknowledgement::new(
            (&CampKey::from_bytes(key).unwrap(), 0),
            (Form::of(&fleet, 0, true), 0),
            None,
            []
        ))
        .to_string()
    };
    let own_key = std::fs::read(site.path("fleet/camp-key")).unwrap();
    let forged = site.http(0, "POST /v1/reports/acknowledgement", &answers(&[1; 32]));
    assert_says(forged.1, "not signed");
    let too_long = json!({"key": "b", "data": "A".repeat(87_384)}).to_string();
    for (id, line, body, code) in [
        (
            0,
            "POST /v1/records?wait=0",
            r#"{"key":"a","data":"aGk="}"#,
            200,
        ),
        (0, "POST /v1/records", r#"{"key":"a","data":""}"#, 422),
        (0, "POST /v1/records", &too_long, 422),
        (0, "POST /v1/records", r#"{"key":"a"}"#, 400),
        (4, "POST /v1/records", r#"{"key":"a","data":""}"#, 409),
        (0, "GET /v1/records?key=a&wait=0", "", 200),
        (
            0,
            "POST /v1/condition",
            r#"{"x_m":1,"y_m":-2,"battery":0}"#,
            200,
        ),
        (0, "POST /v1/condition", r#"{"lat":91,"lon":0}"#, 400),
        (0, "POST /v1/condition", r#"{"battery":101}"#, 400),
        (
            0,
            "POST /v1/reports/acknowledgement",
            &answers(&own_key),
            200,
        ),
        (
            0,
            "POST /v1/reports/acknowledgement",
            r#"{"run":0,"answers":"4"}"#,
            400,
        ),
        (0, "GET /v1/reports", "", 200),
    ] {
        api.ask(&site, id, line, body, code);
    }
    site.play_through(0);
    assert_eq!(
        api.ask(&site, 0, "GET /v1/reports?from=0&wait=600", "", 200)["windows"][0]["run"],
        0
    );
    assert_eq!(
        api.ask(&site, 0, "GET /v1/status", "", 200)["reports"]["waiting_bytes"],
        2
    );
}
