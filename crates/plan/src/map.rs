//! A report's findings on the map.

use quiet_mesh_core::Place;
use quiet_mesh_scenario::{Map, Scenario};

use crate::PlanReport;
use crate::splits::one_for_each_neighbourhood;

impl PlanReport {
    /// The scenario that this report is of, with all that needs attention.
    pub fn map(&self, scenario: &Scenario) -> Map {
        let mut map = Map::of(scenario);
        map.title = self.mesh.to_string();
        let long_links = self.long_links.links.iter();
        // The rovers' own links do not matter behind a fence.
        let (cut, stranded) = match self.fence {
            Some(_) => (&[][..], &[][..]),
            None => (&self.mesh.cut[..], &self.mesh.stranded[..]),
        };
        map.bold_links = cut.to_vec();
        map.bold_links.extend(long_links.clone().map(|it| it.ends));
        let mut mark = |label: &str, places: Vec<Place>| {
            let apart = one_for_each_neighbourhood(places, |&it| it, scenario.range_m);
            map.marks
                .extend(apart.into_iter().map(|it| (it, label.to_owned())));
        };
        let first_end = |it: &(u16, u16)| scenario.station(it.0).place;
        mark("narrowest cut", Vec::from_iter(cut.first().map(first_end)));
        let weak_spots = self.splits.iter().flat_map(|it| &it.weak_spots);
        mark("weak spot", weak_spots.map(|it| it.place).collect());
        mark("link too long", long_links.map(|it| it.middle).collect());
        let unserved = self.fence.iter().flat_map(|it| &it.unserved);
        mark("not served", unserved.map(|it| it.place).collect());
        let mut alerts = Vec::new();
        let exposed = map.posts.iter_mut().zip(&scenario.posts);
        for (pin, _) in exposed.filter(|(_, post)| self.exposure.includes(post.id)) {
            *pin = Map::ALERT;
            alerts.push("post that learns something");
        }
        for &id in stranded.iter().chain(&self.exposure.stray_stations) {
            map.stations[usize::from(id)] = Map::ALERT;
            alerts.push("rover cut off");
        }
        alerts.dedup();
        map.legend
            .extend((!alerts.is_empty()).then(|| (Map::ALERT, alerts.join(", or "))));
        map
    }
}
