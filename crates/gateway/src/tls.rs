//! Certificates and keys, and what is wrong with them in words.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, CertificateError, ClientConfig, RootCertStore, ServerConfig};

const SIGN_AGAIN: &str = "sign it again with `openssl x509 -req -extfile FILE`, where FILE has a line \
    such as `subjectAltName=DNS:localhost,IP:127.0.0.1`";

/// The files of a certificate and of its key.
type Identity<'a> = (&'a Path, &'a Path);

/// Trusts the `authorities`, or else the system's.
pub(crate) fn client(
    authorities: Option<&Path>,
    identity: Option<Identity>,
) -> Result<ClientConfig> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match authorities {
        Some(file) => certificates(file)?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    ensure!(
        !roots.is_empty(),
        "there is no authority to trust: give one as --mqtt-ca"
    );
    let config = ClientConfig::builder_with_provider(ciphers());
    let config = config
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots);
    Ok(match identity {
        Some((chain, key)) => config
            .with_client_auth_cert(certificates(chain)?, private_key(key)?)
            .map_err(|it| unfit(it, "--mqtt"))?,
        None => config.with_no_client_auth(),
    })
}

pub(crate) fn server((chain, key): Identity) -> Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(ciphers());
    let config = config
        .with_safe_default_protocol_versions()?
        .with_no_client_auth();
    let config = config.with_single_cert(certificates(chain)?, private_key(key)?);
    Ok(Arc::new(config.map_err(|it| unfit(it, "--tls"))?).into())
}

/// Why the files of the `options` that end in `-cert` and `-key` are of no use.
fn unfit(error: rustls::Error, options: &str) -> anyhow::Error {
    match error {
        rustls::Error::InconsistentKeys(_) => anyhow!("{options}-key does not suit {options}-cert"),
        rustls::Error::InvalidCertificate(it) => anyhow!("{options}-cert {}", fault(&it)),
        error => anyhow!("cannot use {options}-key: {error}"),
    }
}

/// Says which certificate the broker needs, if that is why a connection has failed.
pub(crate) fn explain(error: anyhow::Error) -> anyhow::Error {
    let mut causes = error
        .chain()
        .filter_map(|it| it.downcast_ref::<io::Error>()?.get_ref());
    match causes.find_map(|it| it.downcast_ref()) {
        Some(rustls::Error::InvalidCertificate(it)) => anyhow!("its certificate {}", fault(it)),
        _ => anyhow!("{error}"),
    }
}

fn fault(error: &CertificateError) -> String {
    use CertificateError::{NotValidForName, NotValidForNameContext, Other, UnknownIssuer};
    match error {
        UnknownIssuer => format!(
            "is from no authority that the gateway trusts ({error}): give that one's certificate as --mqtt-ca"
        ),
        NotValidForName | NotValidForNameContext { .. } => {
            format!(
                "lacks the host of --mqtt in its subjectAltName ({error}): have its authority {SIGN_AGAIN}"
            )
        }
        Other(it) if it.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) => {
            "is an authority's, as a self-signed one is by default: make it again with \
             `openssl req -x509 -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:HOST`"
                .into()
        }
        Other(it) if it.0.downcast_ref() == Some(&webpki::Error::UnsupportedCertVersion) => {
            format!("must be of X.509 version 3: have its authority {SIGN_AGAIN}")
        }
        _ => format!("is not valid: {error}"),
    }
}

/// `ring` has no post-quantum key exchange, but every station loads this program, and AWS-LC is far larger.
#[allow(deprecated)]
fn ciphers() -> Arc<CryptoProvider> {
    ring::default_provider().into()
}

fn certificates(file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_file_iter(file).and_then(Iterator::collect);
    let all = (all.map_err(without_content))
        .with_context(|| format!("cannot read {}", file.display()))?;
    ensure!(
        !all.is_empty(),
        "{} holds no PEM certificate",
        file.display()
    );
    Ok(all)
}

/// The parser's own errors quote the file, which may hold a key.
fn without_content(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::Io(error) => error.into(),
        pem::Error::NoItemsFound => anyhow!("it holds none, or only one that needs a passphrase"),
        _ => {
            anyhow!("it is not well-formed PEM: it may be cut short, or have lost its line breaks")
        }
    }
}

fn private_key(file: &Path) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(file)
        .map_err(without_content)
        .with_context(|| format!("cannot read a PEM key from {}", file.display()))
}
