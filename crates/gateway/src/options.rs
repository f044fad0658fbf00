//! The command line, and the files that it names.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quiet_mesh_client::{API_LOCK, SOCKET};
use quiet_mesh_core::reports::CampKey;
use rumqttc::Transport;
use tokio_rustls::TlsAcceptor;

use crate::console::{Setting, time_zone};
use crate::tls;
use crate::wire::Broker;

/// What `quiet-mesh gateway` takes.
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Each committed run is published as quiet-mesh/result. Station 3 takes inputs such as\n\
    {\"total\": 125} or {\"add\": 5, \"key\": \"sample-17\"} at quiet-mesh/station/3/input, and answers at quiet-mesh/station/3/fate."
)]
pub struct Options {
    /// A rover's folder, or the one that its --api names
    pub folder: PathBuf,
    /// Where the gateway keeps its history, and what it has taken and published [default: FOLDER/gateway]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// FLEET/camp-key, which opens the rovers' reports. Each record is published as quiet-mesh/rover/ID/record
    #[arg(long, value_name = "FILE")]
    camp_key: Option<PathBuf>,
    /// The MQTT broker. mqtts://HOST:PORT uses TLS
    #[arg(long, value_name = "HOST:PORT")]
    mqtt: Option<String>,
    /// What every topic begins with
    #[arg(
        long,
        value_name = "TOPIC",
        default_value = "quiet-mesh",
        requires = "mqtt"
    )]
    mqtt_prefix: String,
    /// The user's name at the broker
    #[arg(long, value_name = "NAME", requires = "mqtt")]
    mqtt_user: Option<String>,
    /// A file that holds that user's password
    #[arg(long, value_name = "FILE", requires = "mqtt_user")]
    mqtt_password_file: Option<PathBuf>,
    /// Use TLS, and trust these authorities in the place of the system's
    #[arg(long, value_name = "PEM", requires = "mqtt")]
    mqtt_ca: Option<PathBuf>,
    /// Use TLS, and show the broker this certificate
    #[arg(long, value_name = "PEM", requires_all = ["mqtt", "mqtt_key"])]
    mqtt_cert: Option<PathBuf>,
    /// The key of --mqtt-cert
    #[arg(long, value_name = "PEM", requires = "mqtt_cert")]
    mqtt_key: Option<PathBuf>,
    /// Where to serve the console and /metrics [default: 127.0.0.1:9883, or a free port if that is taken]
    #[arg(long, value_name = "IP:PORT")]
    pub(crate) listen: Option<SocketAddr>,
    /// A file with the secret that readers of the console and metrics must give. Only with a secret may --listen go beyond this machine
    #[arg(long, value_name = "FILE")]
    pub(crate) secret_file: Option<PathBuf>,
    /// A file with another secret, whose holder may also send orders, and sees each rover's samples. With neither, the gateway's own user may
    #[arg(long, value_name = "FILE")]
    pub(crate) operator_secret_file: Option<PathBuf>,
    /// Give each rover's samples and place to every reader of the console, on MQTT and in the metrics too
    #[arg(long)]
    pub(crate) share_rovers: bool,
    /// The zone of base camp's days, such as America/Phoenix [default: this machine's]
    #[arg(long, value_name = "ZONE")]
    time_zone: Option<String>,
    /// The fleet's scenario, which has the map's ground [default: FOLDER/../scenario, if there is one]
    #[arg(long, value_name = "DIR")]
    scenario: Option<PathBuf>,
    /// Serve HTTPS with this certificate
    #[arg(long, value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The key of --tls-cert
    #[arg(long, value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

impl Options {
    /// The folder of the gateway's store. It fails if [`Self::folder`] is no station's.
    pub fn state(&self) -> Result<PathBuf> {
        let (folder, name) = (&self.folder, self.folder.display());
        let entries =
            fs::read_dir(folder).with_context(|| format!("cannot open the folder {name}"))?;
        let names = Vec::from_iter(entries.flatten().map(|it| it.file_name()));
        // The folder of --api is empty until its station first starts.
        ensure!(
            names
                .iter()
                .any(|it| it == "identity" || it == SOCKET || it == API_LOCK)
                || names.iter().all(|it| it == "gateway"),
            "{name} is not a station's folder"
        );
        Ok(self.state.clone().unwrap_or(folder.join("gateway")))
    }

    pub(crate) fn setting(&self) -> Result<Setting> {
        let mut setting = Setting::new(time_zone(self.time_zone.as_deref())?);
        let beside = self.folder.join("../scenario");
        match &self.scenario {
            Some(folder) => setting.read(folder).context("cannot read --scenario")?,
            None if beside.is_dir()
                && let Err(error) = setting.read(&beside) =>
            {
                log::warn!("the map has no ground: {error:#}");
            }
            None => {}
        }
        Ok(setting)
    }

    pub(crate) fn camp_key(&self) -> Result<Option<CampKey>> {
        let read = |file: &Path| {
            let name = file.display();
            let bytes = fs::read(file).with_context(|| format!("cannot read {name}"))?;
            CampKey::from_bytes(&bytes).with_context(|| {
                format!("{name} is no camp-key: `provision` writes one for a fleet with reports")
            })
        };
        self.camp_key.as_deref().map(read).transpose()
    }

    pub(crate) fn broker(&self) -> Result<Option<Broker>> {
        let Some(url) = &self.mqtt else {
            return Ok(None);
        };
        ensure!(
            !url.contains('@'),
            "other users can read a command line: use --mqtt-user and --mqtt-password-file"
        );
        let (scheme, address) = url.split_once("://").unwrap_or(("mqtt", url));
        let (host, port) = (address.rsplit_once(':'))
            .and_then(|(host, port)| Some((host, port.parse().ok()?)))
            .filter(|&(host, port)| {
                !host.is_empty() && port > 0 && ["mqtt", "mqtts"].contains(&scheme)
            })
            .with_context(|| format!("--mqtt is {url:?}, not HOST:PORT or mqtts://HOST:PORT"))?;
        let prefix = self.mqtt_prefix.trim_end_matches('/');
        ensure!(
            (1..=256).contains(&prefix.len())
                && !prefix.contains(|it: char| it.is_control() || "+#$".contains(it)),
            "--mqtt-prefix must be a topic of 1 to 256 bytes, with no +, # or $"
        );
        let has_tls = scheme == "mqtts" || self.mqtt_ca.is_some() || self.mqtt_cert.is_some();
        if !has_tls && !is_loopback(host) {
            log::warn!("whoever hears the link to {host} can read the results: use mqtts://");
        }
        let password = self.mqtt_password_file.as_deref().map(secret).transpose()?;
        let identity = self.mqtt_cert.as_deref().zip(self.mqtt_key.as_deref());
        Ok(Some(Broker {
            host: host.to_owned(),
            port,
            process: uuid::Uuid::new_v4().simple().to_string(),
            dates_sent: 0.into(),
            locks: Default::default(),
            rival_epoch: 0.into(),
            owed_dates: Default::default(),
            backlog: 0.into(),
            owes_answer: false.into(),
            takes_one_connection: false.into(),
            too_large: usize::MAX.into(),
            prefix: prefix.to_owned(),
            login: self
                .mqtt_user
                .clone()
                .zip(Some(password.unwrap_or_default())),
            transport: match has_tls {
                true => Transport::tls_with_config(
                    tls::client(self.mqtt_ca.as_deref(), identity)?.into(),
                ),
                false => Transport::Tcp,
            },
        }))
    }

    pub(crate) fn server_tls(&self) -> Result<Option<TlsAcceptor>> {
        let identity = self.tls_cert.as_deref().zip(self.tls_key.as_deref());
        identity.map(tls::server).transpose()
    }
}

pub(crate) fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse();
    host.eq_ignore_ascii_case("localhost") || address.is_ok_and(|it: IpAddr| it.is_loopback())
}

/// A file's text, less any byte-order mark and the end of its line.
pub(crate) fn secret(file: &Path) -> Result<String> {
    let text =
        fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
    Ok(text
        .trim_start_matches('\u{feff}')
        .trim_end_matches(['\r', '\n'])
        .to_owned())
}
