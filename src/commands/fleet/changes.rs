//! What differs between two epochs, for the operator to check.

use anyhow::Result;
use quiet_mesh_core::{Role, StationId};
use quiet_mesh_station::Roster;
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct EpochDifference {
    retired: Vec<StationId>,
    added: Vec<StationId>,
    reinstated: Vec<StationId>,
    replaced: Vec<StationId>,
    renamed: Vec<StationId>,
    /// One sentence for each setting that has changed.
    pub settings: Vec<String>,
}

impl EpochDifference {
    pub fn between(last: &Roster, next: &Roster) -> Result<Self> {
        let mut difference = EpochDifference::default();
        for id in next.ids() {
            let was_active = (last.ids().contains(&id)).then(|| last.role(id) != Role::Retired);
            match (was_active, next.role(id) != Role::Retired) {
                (Some(true), false) => difference.retired.push(id),
                (Some(false), true) => difference.reinstated.push(id),
                (None, true) => difference.added.push(id),
                _ if next.joined.get(&id) > last.joined.get(&id) => difference.replaced.push(id),
                _ if next.name(id).is_some() && next.name(id) != last.name(id) => {
                    difference.renamed.push(id)
                }
                _ => {}
            }
        }
        let (was, is) = (
            serde_json::to_value(&last.class)?,
            serde_json::to_value(&next.class)?,
        );
        for (key, value) in is.as_object().into_iter().flatten() {
            (difference.settings).extend((was[key] != *value).then(|| match key.as_str() {
                "fence" => "the fence, and with it the timing of a run".into(),
                _ => format!("`{key}` was {} and is {value}", was[key]),
            }));
        }
        let (was, is) = (last.class.reports, next.class.reports);
        (difference.settings)
            .extend((was != is).then(|| format!("`reports` was {was} and is {is}")));
        let is_fixed = |it: &Roster, id| {
            it.fence
                .iter()
                .flat_map(|it| &it.stations)
                .any(|it| it.id == id)
        };
        let freed = next.ids().filter(|&id| {
            next.role(id) == Role::Rover && is_fixed(last, id) && !is_fixed(next, id)
        });
        (difference.settings).extend(freed.map(|id| {
            format!("{} leaves the fence. Before it drives, take a relay's mast and power from it, or posts will hear it beyond the covers", next.describe(id))
        }));
        let moved = moved_relays(last, next);
        (difference.settings).extend((!moved.is_empty()).then(|| {
            format!("relays {moved:?} have other places, and each must stand at its new one")
        }));
        let (non_voters, link) = (next.non_voters(), next.link());
        (difference.settings).extend((non_voters != last.non_voters()).then(|| {
            let (voters, quorum) = (link.voters().count(), link.electorate().quorum);
            format!("{voters} fixed stations vote, with a quorum of {quorum}, and these do not: {non_voters:?}")
        }));
        let [was_s, is_s] = [last, next].map(|it| it.period_s() * u64::from(it.rest.max(1)));
        (difference.settings)
            .extend((was_s != is_s).then(|| {
                format!("a run was played every {was_s} s, and is played every {is_s} s")
            }));
        let added = (next.algorithms.iter()).filter(|name| !last.algorithms.contains(name));
        (difference.settings).extend(added.map(|name| format!("algorithm {name:?} is new")));
        let kept = (next.kept_fields.iter()).filter(|it| !last.kept_fields.contains(it));
        (difference.settings).extend(kept.map(|it| {
            format!(
                "field {:?} stays with any inputs, though no algorithm reads it",
                it.name
            )
        }));
        if next.season > last.season {
            let season = next.season;
            (difference.settings).push(format!(
                "season {season} begins, with no tally and no state"
            ));
        }
        Ok(difference)
    }

    pub fn note_new_ground(&mut self) {
        self.settings
            .push("the ground, the fence or their settings".into());
    }

    pub fn lines(&self, last: &Roster, next: &Roster) -> Vec<String> {
        let role = |id| match next.role(id) {
            Role::Relay => "relay",
            _ => "rover",
        };
        let retired = (self.retired.iter()).map(|&id| format!("retired: {}", last.describe(id)));
        let joined = [
            ("added", &self.added),
            ("reinstated", &self.reinstated),
            ("replaced", &self.replaced),
        ];
        let joined = joined.into_iter().flat_map(|(verb, ids)| {
            (ids.iter()).map(move |&id| format!("{verb}: {}, a {}", next.describe(id), role(id)))
        });
        let settings = self.settings.iter().map(|it| format!("changed: {it}"));
        let renamed = (self.renamed.iter()).map(|&id| {
            format!(
                "renamed: {} is now {}",
                last.describe(id),
                next.describe(id)
            )
        });
        retired
            .chain(joined)
            .chain(renamed)
            .chain(settings)
            .collect()
    }
}

/// The stations that both fences have, in different places.
pub(super) fn moved_relays(last: &Roster, next: &Roster) -> Vec<StationId> {
    let [was, is] = [last, next].map(|it| it.fence.iter().flat_map(|it| &it.stations));
    let moved =
        is.filter(|it| (was.clone()).any(|old| old.id == it.id && old.place() != it.place()));
    moved.map(|it| it.id).collect()
}
