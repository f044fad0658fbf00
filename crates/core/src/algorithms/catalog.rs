use alloc::borrow::ToOwned;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::CatalogError;
use super::census::{CENSUS, RESULT_KEYS};
use super::combined::Combined;
use super::orders::{self, Orders};
use super::sites::{self, Sites};
use super::stateful::WithState;
use super::statistic::{self, Statistic};
use crate::{Algorithm, Census, Field, Stateful};

/// The algorithms that a program can run, by name. The default has the shipped ones.
#[derive(Clone, Default)]
pub struct Catalog {
    added: Vec<Arc<dyn Algorithm>>,
}

impl Catalog {
    /// Adds `algorithm` under its own name.
    #[must_use]
    pub fn with(mut self, algorithm: impl Algorithm + 'static) -> Self {
        self.added.push(Arc::new(algorithm));
        self
    }

    /// Adds an algorithm that has a state, under its own name.
    #[must_use]
    pub fn with_stateful(self, algorithm: impl Stateful + 'static) -> Self {
        self.with(WithState(algorithm))
    }

    /// The algorithm that runs all of `names`, in whatever order, in one run. Its result is an
    /// object that has the census's keys, and every other algorithm's result under its name.
    pub fn resolve(&self, names: &[String]) -> Result<Arc<dyn Algorithm>, CatalogError> {
        self.resolve_keeping(names, &[], &[])
    }

    /// The same for a fleet in which the fields named `plain` have always had a value, and so do not
    /// become optional. The `kept` fields are carried too, though no algorithm reads them.
    pub fn resolve_keeping(
        &self,
        names: &[String],
        plain: &[String],
        kept: &[Field],
    ) -> Result<Arc<dyn Algorithm>, CatalogError> {
        let mut names: Vec<&str> = names.iter().map(String::as_str).collect();
        names.sort_by_key(|&name| (name != CENSUS, name));
        if let Some([name, _]) = names.array_windows().find(|[a, b]| a == b) {
            return Err(CatalogError(format!("algorithm {name:?} is listed twice")));
        }
        let parts = names.iter().map(|name| self.find(name));
        let mut parts = parts.collect::<Result<Vec<_>, _>>()?;
        match names[..] {
            [] => Err(CatalogError(format!("no algorithm: {}", self.choices()))),
            [CENSUS] if kept.is_empty() => Ok(parts.remove(0)),
            _ => Ok(Arc::new(Combined::new(parts, plain, kept)?)),
        }
    }

    fn find(&self, name: &str) -> Result<Arc<dyn Algorithm>, CatalogError> {
        let fault = |reason: &str| CatalogError(format!("algorithm {name:?} {reason}"));
        let added: Vec<_> = self.added.iter().filter(|it| it.name() == name).collect();
        let shipped = match name {
            CENSUS => Some(Ok(Arc::new(Census) as Arc<dyn Algorithm>)),
            _ => (Statistic::parse(name).map(shared))
                .or_else(|| Orders::parse(name).map(shared))
                // A program's own `sites` goes before the shipped example.
                .or_else(|| {
                    Sites::parse(name)
                        .filter(|_| added.is_empty())
                        .map(|it| shared(it.map(WithState)))
                }),
        };
        let is_word =
            !name.is_empty() && !name.contains(|c: char| c.is_whitespace() || c.is_control());
        match (shipped, &added[..]) {
            (Some(shipped), []) => shipped.map_err(|reason| fault(&reason)),
            (None, []) => Err(fault(&format!("is unknown: {}", self.choices()))),
            (None, [_]) if !is_word => Err(fault("needs a name without spaces")),
            (None, [added]) if !RESULT_KEYS.contains(&name) => Ok(Arc::clone(added)),
            _ => Err(fault("has a name that is taken: give yours another")),
        }
    }

    fn choices(&self) -> String {
        let shipped = [CENSUS]
            .iter()
            .chain(&statistic::FORMS)
            .chain(&[sites::FORM, orders::FORM])
            .map(|&it| it.to_owned());
        let names: Vec<String> = shipped
            .chain(self.added.iter().map(|it| it.name()))
            .collect();
        format!("this program has {}", names.join(", "))
    }
}

fn shared(parsed: Result<impl Algorithm + 'static, String>) -> Result<Arc<dyn Algorithm>, String> {
    Ok(Arc::new(parsed?))
}
