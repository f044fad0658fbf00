use std::io;
use std::path::PathBuf;

use quiet_mesh_core::Timing;
use quiet_mesh_radio::control::PostsHeard;
use quiet_mesh_sim::air::{Tap, TapFormat, TapOptions};

use crate::channel::Config;
use crate::channel::block::Block;
use crate::channel::territory::Territory;

/// What the posts hear: the tap, and a summary for controllers.
pub(crate) struct Recorder {
    dir: PathBuf,
    options: TapOptions,
    post_ids: Vec<u32>,
    /// Whether each post is this shard's.
    is_own: Vec<bool>,
    tap: Option<Tap>,
    /// The shift of the timetable that it records, unless that is the main one.
    beside: Option<i64>,
    pub heard: PostsHeard,
}

impl Recorder {
    pub fn new(config: &Config, territory: &Territory) -> Self {
        Recorder {
            dir: config.tap_dir.clone(),
            options: config.tap,
            post_ids: config.post_ids.clone(),
            is_own: territory
                .of_post
                .iter()
                .map(|&it| it == territory.own)
                .collect(),
            tap: None,
            beside: None,
            heard: PostsHeard {
                frames: vec![0; config.post_ids.len()],
                ..PostsHeard::default()
            },
        }
    }

    pub fn has_tap(&self) -> bool {
        self.options.tap != TapFormat::None
    }

    /// Records a finished block, and writes it out so that killing the channel cannot lose it.
    pub fn record(
        &mut self,
        block: &Block,
        timing: &Timing,
        beside: Option<i64>,
    ) -> io::Result<()> {
        let tap = match &mut self.tap {
            Some(tap) if (self.heard.run, self.beside) == (block.run, beside) => tap,
            stale => {
                (self.heard.run, self.beside) = (block.run, beside);
                self.heard.frames.fill(0);
                let folder = beside.map_or(String::new(), |ns| format!("shift-{ns}"));
                let (dir, posts) = (&self.dir.join(folder), &self.post_ids);
                stale.insert(Tap::open(dir, self.options, timing, posts, block.run)?)
            }
        };
        self.heard.slots = block.layout.end_slot();
        self.heard.recent.clear();
        for (index, delivery) in block
            .receptions
            .iter()
            .enumerate()
            .filter(|_| block.is_recorded)
        {
            let frame = block.frame(index).expect("the block is finished");
            for &post in delivery
                .posts
                .iter()
                .filter(|&&it| self.is_own[usize::from(it)])
            {
                tap.record(delivery.slot, &[post], frame)?;
                self.heard.frames[usize::from(post)] += 1;
                self.heard.recent.push((delivery.slot, post));
            }
        }
        tap.flush()
    }
}
