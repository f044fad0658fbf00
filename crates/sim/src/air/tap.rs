use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use pcap_file::DataLink;
use pcap_file::pcapng::blocks::enhanced_packet::EnhancedPacketBlock;
use pcap_file::pcapng::blocks::interface_description::{
    InterfaceDescriptionBlock, InterfaceDescriptionOption, InterfaceTsResolution,
};
use pcap_file::pcapng::{PcapNgReader, PcapNgWriter};
use quiet_mesh_core::{Run, Slot, Timing};
use serde::{Deserialize, Serialize};

/// How the posts' recording is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TapFormat {
    /// No recording.
    #[default]
    None,
    /// A row `slot,post,len,frame` for each frame that a post heard.
    Csv,
    /// A capture with one interface for each post.
    Pcapng,
}

/// What to record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TapOptions {
    /// Record what the posts hear, in a file for each run.
    pub tap: TapFormat,
    /// How many bytes of each frame to keep, if not all.
    pub snaplen: Option<u32>,
}

/// The recording of one run: `run-R.csv` or `run-R.pcapng`.
pub struct Tap {
    sink: Sink,
    path: PathBuf,
    post_ids: Vec<u32>,
    snaplen: usize,
    start: Duration,
    timing: Timing,
    /// The latest slot, and the length and kept bytes of what each post heard in it. The order
    /// in which they came would show who spoke.
    slot: Slot,
    heard: BTreeMap<u16, (usize, Vec<u8>)>,
}

enum Sink {
    None,
    Csv(BufWriter<File>),
    Pcapng(PcapNgWriter<BufWriter<File>>),
}

impl Tap {
    /// Starts a run's recording in `dir`, which is made if need be. With [`TapFormat::None`] it
    /// touches nothing. A file that is there already, as after a channel's restart, is continued
    /// after its last whole record.
    pub fn open(
        dir: &Path,
        options: TapOptions,
        timing: &Timing,
        post_ids: &[u32],
        run: Run,
    ) -> io::Result<Self> {
        let mut path = dir.join(format!("run-{run}"));
        let sink = match options.tap {
            TapFormat::None => Ok(Sink::None),
            TapFormat::Csv => {
                path.set_extension("csv");
                open_csv(&path)
            }
            TapFormat::Pcapng => {
                path.set_extension("pcapng");
                open_pcapng(&path, post_ids, options.snaplen)
            }
        };
        Ok(Tap {
            sink: sink.map_err(|error| naming(&path, &error))?,
            path,
            post_ids: post_ids.to_vec(),
            snaplen: options.snaplen.map_or(usize::MAX, |bytes| bytes as usize),
            start: Duration::from_nanos(run.saturating_mul(timing.period_ns)),
            timing: timing.clone(),
            slot: 0,
            heard: BTreeMap::new(),
        })
    }

    /// Records that the posts at these indices heard `frame`. Slots come in order, and each is
    /// written in the order of the posts.
    pub fn record(&mut self, slot: Slot, posts: &[u16], frame: &[u8]) -> io::Result<()> {
        if slot != self.slot {
            self.write_slot()?;
            self.slot = slot;
        }
        let kept = &frame[..frame.len().min(self.snaplen)];
        let rows = posts
            .iter()
            .map(|&post| (post, (frame.len(), kept.to_vec())));
        self.heard.extend(rows);
        Ok(())
    }

    fn write_slot(&mut self) -> io::Result<()> {
        let (slot, mut heard) = (self.slot, std::mem::take(&mut self.heard).into_iter());
        let written = heard.try_for_each(|(post, (len, kept))| match &mut self.sink {
            Sink::None => Ok(()),
            Sink::Csv(file) => {
                let (post, hex) = (self.post_ids[usize::from(post)], const_hex::encode(kept));
                writeln!(file, "{slot},{post},{len},{hex}")
            }
            Sink::Pcapng(file) => {
                let packet = EnhancedPacketBlock {
                    interface_id: post.into(),
                    timestamp: self.start + Duration::from_nanos(self.timing.ns_at(slot)),
                    original_len: len as u32,
                    data: Cow::Owned(kept),
                    options: Vec::new(),
                };
                let written = file.write_pcapng_block(packet);
                written.map(drop).map_err(io::Error::other)
            }
        });
        written.map_err(|error| naming(&self.path, &error))
    }

    /// Writes out what is buffered. Call it between slots, and at the end.
    pub fn flush(&mut self) -> io::Result<()> {
        self.write_slot()?;
        let flushed = match &mut self.sink {
            Sink::None => Ok(()),
            Sink::Csv(file) => file.flush(),
            Sink::Pcapng(file) => file.get_mut().flush(),
        };
        flushed.map_err(|error| naming(&self.path, &error))
    }
}

fn naming(path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn open_to_append(path: &Path) -> io::Result<File> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut options = OpenOptions::new();
    options.read(true).append(true).create(true).open(path)
}

fn open_csv(path: &Path) -> io::Result<Sink> {
    let file = open_to_append(path)?;
    let (mut rows, mut row, mut whole) = (BufReader::new(&file), Vec::new(), 0);
    while rows.read_until(b'\n', &mut row)? > 0 && row.ends_with(b"\n") {
        whole += row.len() as u64;
        row.clear();
    }
    file.set_len(whole)?;
    let mut file = BufWriter::with_capacity(1 << 16, file);
    if whole == 0 {
        writeln!(file, "slot,post,len,frame")?;
    }
    Ok(Sink::Csv(file))
}

/// A continued capture gets a new section, which repeats the interfaces.
fn open_pcapng(path: &Path, post_ids: &[u32], snaplen: Option<u32>) -> io::Result<Sink> {
    let file = open_to_append(path)?;
    let mut whole = 0;
    if let Ok(mut blocks) = PcapNgReader::new(&file) {
        while let Some(Ok(_)) = blocks.next_raw_block() {}
        whole = blocks.bytes_parsed();
    }
    file.set_len(whole)?;
    let file = BufWriter::with_capacity(1 << 16, file);
    let mut file = PcapNgWriter::new(file).map_err(io::Error::other)?;
    for post in post_ids {
        let interface = InterfaceDescriptionBlock {
            linktype: DataLink::USER0,
            snaplen: snaplen.unwrap_or(0),
            options: vec![
                InterfaceDescriptionOption::IfName(format!("post-{post}").into()),
                InterfaceDescriptionOption::IfTsResol(InterfaceTsResolution::NANO),
            ],
        };
        file.write_pcapng_block(interface)
            .map_err(io::Error::other)?;
    }
    Ok(Sink::Pcapng(file))
}
