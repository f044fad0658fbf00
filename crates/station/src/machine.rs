//! What tells one machine from another.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Names a file with the machine's serial, which goes before any that Linux shows.
pub const SERIAL_VARIABLE: &str = "QUIET_MESH_SERIAL_FILE";

/// Where Linux shows the serials of a board. Only root can read the last.
const BOARD_SERIALS: [(&str, &str); 3] = [
    ("device-tree", "sys/firmware/devicetree/base/serial-number"),
    ("soc", "sys/devices/soc0/serial_number"),
    ("dmi", "sys/class/dmi/id/product_uuid"),
];

/// Where it shows those of a disk, and how one begins that is unique in the world. A virtual disk's plain
/// `serial` is a label, which many machines share.
const DISK_SERIALS: [(&str, &str); 3] = [
    ("device/cid", ""),
    ("device/wwid", "naa."),
    ("wwid", "eui."),
];

const GIVEN: &str = "given";
const DISK: &str = "disk";

/// An address names no machine: an image can carry one, and some drivers draw one at each boot.
const NETWORK: &str = "network";

/// The kinds of serial that name a machine, the best first. A disk is last, since disks are changed.
const NAMING: [&[&str]; 3] = [&[GIVEN], &["device-tree", "soc", "dmi"], &[DISK]];

/// The firmware of many boards gives this in the place of its own.
const PLACEHOLDER: &str = "03000200-0400-0500-0006-000700080009";

/// One machine, as one process sees it. It holds only digests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Machine {
    /// By their kind. No set is empty.
    serials: BTreeMap<String, BTreeSet<String>>,
    /// Linux draws it afresh at each boot.
    boot: Option<String>,
}

/// Whether a machine is one that was seen before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Likeness {
    Same,
    /// A serial differs, or none of the earlier one's can be read.
    Other,
    /// The earlier one showed no serial, and this is another boot.
    Unproven,
}

impl Machine {
    pub fn this() -> Result<Self> {
        let given = std::env::var_os(SERIAL_VARIABLE).map(PathBuf::from);
        Self::read(Path::new("/"), given.as_deref())
    }

    /// The machine whose `/sys` and `/proc` lie in `root`, with any serial that is `given` in a file.
    pub fn read(root: &Path, given: Option<&Path>) -> Result<Self> {
        let mut machine = Machine {
            serials: BTreeMap::new(),
            boot: boot_in(root),
        };
        for (kind, file) in BOARD_SERIALS {
            machine.add(kind, serial_in(&root.join(file)));
        }
        for interface in built_in(&root.join("sys/class/net")) {
            let address = serial_in(&interface.join("address"));
            machine.add(NETWORK, address.filter(|_| has_makers_address(&interface)));
        }
        for disk in built_in(&root.join("sys/block")) {
            let is_unique = |(name, start): &&(&str, &str)| {
                fs::read_to_string(disk.join(name)).is_ok_and(|it| it.starts_with(start))
            };
            let found = DISK_SERIALS.iter().find(is_unique);
            machine.add(
                DISK,
                found.and_then(|(name, _)| serial_in(&disk.join(name))),
            );
        }
        if let Some(file) = given {
            let name = || format!("{}, which {SERIAL_VARIABLE} names", file.display());
            let serial = fs::read(file).with_context(|| format!("cannot read {}", name()))?;
            ensure!(
                !serial.trim_ascii().is_empty(),
                "there is no serial in {}",
                name()
            );
            machine.add(GIVEN, Some(digest(serial.trim_ascii())));
        }
        Ok(machine)
    }

    fn add(&mut self, kind: &str, serial: Option<String>) {
        if let Some(serial) = serial {
            self.serials.entry(kind.into()).or_default().insert(serial);
        }
    }

    /// Whether anything would name it after a reboot.
    pub fn has_serial(&self) -> bool {
        (NAMING.concat().iter()).any(|it| self.serials.contains_key(*it))
    }

    /// The digest of what tells this boot from every other, on any machine.
    pub fn boot(&self) -> Option<&str> {
        self.boot.as_deref()
    }

    /// The best serial that both show decides. But a maker may give one serial to all its boards, so a machine
    /// that differs in its disk and in anything else is another.
    pub fn likeness(&self, earlier: &Machine) -> Likeness {
        let differs = |kind: &str| {
            let (own, other) = self.serials.get(kind).zip(earlier.serials.get(kind))?;
            Some(own.is_disjoint(other))
        };
        let differing = (self.serials.keys()).filter(|it| differs(it) == Some(true));
        if differs(DISK) == Some(true) && differing.count() > 1 {
            return Likeness::Other;
        }
        let any_differs = |kinds: &&[&str]| kinds.iter().filter_map(|it| differs(it)).max();
        match NAMING.iter().find_map(any_differs) {
            Some(false) => Likeness::Same,
            Some(true) => Likeness::Other,
            None if self.boot.is_some() && self.boot == earlier.boot => Likeness::Same,
            None if earlier.has_serial() => Likeness::Other,
            None => Likeness::Unproven,
        }
    }

    /// With the kinds of serial that it showed `earlier`, and that this process cannot read.
    pub fn recalling(mut self, earlier: Machine) -> Self {
        for (kind, serials) in earlier.serials {
            self.serials.entry(kind).or_insert(serials);
        }
        self
    }
}

/// [`Machine::boot`] of the machine whose `/proc` lies in `root`.
pub(crate) fn boot_in(root: &Path) -> Option<String> {
    serial_in(&root.join("proc/sys/kernel/random/boot_id"))
}

/// The devices of one `class` that are hardware, and are not plugged into USB.
fn built_in(class: &Path) -> impl Iterator<Item = PathBuf> {
    let is_usb = |device: &Path| {
        device
            .iter()
            .any(|it| it.as_encoded_bytes().starts_with(b"usb"))
    };
    let devices = fs::read_dir(class).into_iter().flatten().flatten();
    (devices.map(|it| it.path())).filter(move |it| {
        it.join("device")
            .canonicalize()
            .is_ok_and(|it| !is_usb(&it))
    })
}

/// Whether a network `interface` has its permanent address, from the range that is unique in the world.
fn has_makers_address(interface: &Path) -> bool {
    const LOCAL: u8 = 0x02;
    let read = |name| fs::read_to_string(interface.join(name)).unwrap_or_default();
    let first_byte = u8::from_str_radix(read("address").get(..2).unwrap_or_default(), 16);
    read("addr_assign_type").trim() == "0" && first_byte.is_ok_and(|it| it & LOCAL == 0)
}

/// The digest of what `file` holds, unless that is blank or a filler such as zeros.
fn serial_in(file: &Path) -> Option<String> {
    let bytes = fs::read(file).ok()?;
    let serial = bytes.trim_ascii();
    let symbols = BTreeSet::from_iter(serial.iter().filter(|it| it.is_ascii_alphanumeric()));
    (symbols.len() > 1 && serial != PLACEHOLDER.as_bytes()).then(|| digest(serial))
}

fn digest(serial: &[u8]) -> String {
    let digest = blake3::derive_key("quiet-mesh machine serial", serial);
    blake3::Hash::from(digest).to_hex()[..32].to_owned()
}

#[cfg(test)]
pub(crate) mod tests {
    use super::Likeness::{Other, Same, Unproven};
    use super::*;

    pub const BOOT: &str = "proc/sys/kernel/random/boot_id";
    const BOARD: &str = BOARD_SERIALS[0].1;
    const DMI: &str = BOARD_SERIALS[2].1;
    const ADDRESS: &str = "sys/class/net/eth0/address";
    const LABEL: &str = "sys/block/sda/device/wwid";
    pub const CARD: &str = "sys/block/mmcblk0/device/cid";

    /// A machine with one interface, and these `files`.
    pub fn machine(files: &[(&str, &str)]) -> Machine {
        let root = tempfile::tempdir().unwrap();
        let interface = [
            ("sys/class/net/eth0/addr_assign_type", "0\n"),
            ("sys/class/net/eth0/device/vendor", ""),
        ];
        for (name, text) in interface.iter().chain(files) {
            let file = root.path().join(name);
            fs::create_dir_all(file.parent().unwrap()).unwrap();
            fs::write(file, text).unwrap();
        }
        let given = Some(root.path().join(GIVEN)).filter(|it| it.exists());
        Machine::read(root.path(), given.as_deref()).unwrap()
    }

    #[test]
    fn a_machine_is_told_by_what_no_image_carries() {
        let (one, other) = ("b8:27:eb:00:00:01\n", "b8:27:eb:00:00:02\n");
        let (zeros, local) = ("0000000000000000\0", "02:fc:00:00:00:01\n");
        type Files<'a> = &'a [(&'a str, &'a str)];
        let cases: [(Files, Files, Likeness); 22] = [
            (&[(BOARD, "a1")], &[(BOARD, "a1")], Same),
            (&[(BOARD, "a1")], &[(BOARD, "b2")], Other),
            (&[(BOARD, "a1")], &[], Other),
            (
                &[(BOARD, "a1"), (CARD, "c1")],
                &[(BOARD, "a1"), (CARD, "c2")],
                Same,
            ),
            (
                &[(BOARD, "a1"), (CARD, "c1")],
                &[(BOARD, "b2"), (CARD, "c1")],
                Other,
            ),
            (&[(CARD, "c1")], &[(CARD, "c1")], Same),
            (&[(CARD, "c1")], &[(CARD, "c2")], Other),
            (&[(DMI, "a1"), (ADDRESS, one)], &[(ADDRESS, one)], Other),
            (&[(ADDRESS, one)], &[(ADDRESS, one)], Unproven),
            (
                &[(ADDRESS, one), (CARD, "c1")],
                &[(ADDRESS, one), (CARD, "c2")],
                Other,
            ),
            (
                &[(ADDRESS, one), (CARD, "c1")],
                &[(ADDRESS, other), (CARD, "c1")],
                Same,
            ),
            (
                &[(DMI, "a1"), (ADDRESS, one)],
                &[(DMI, "a1"), (ADDRESS, other)],
                Same,
            ),
            (
                &[(DMI, "a1"), (ADDRESS, one), (CARD, "c1")],
                &[(DMI, "a1"), (ADDRESS, other), (CARD, "c2")],
                Other,
            ),
            (
                &[(GIVEN, "m1"), (DMI, "a1")],
                &[(GIVEN, "m1"), (DMI, "b2")],
                Same,
            ),
            (
                &[(GIVEN, "m1"), (DMI, "a1")],
                &[(GIVEN, "m2"), (DMI, "a1")],
                Other,
            ),
            (
                &[(GIVEN, "0001"), (BOARD, "a1"), (CARD, "c1")],
                &[(GIVEN, "0001"), (BOARD, "b2"), (CARD, "c2")],
                Other,
            ),
            (&[(DMI, "a1"), (BOOT, "01")], &[(BOOT, "01")], Same),
            (&[(BOOT, "01")], &[(BOOT, "02"), (BOARD, "a1")], Unproven),
            (&[(BOARD, zeros)], &[(BOARD, zeros)], Unproven),
            (&[(DMI, PLACEHOLDER)], &[(DMI, PLACEHOLDER)], Unproven),
            (
                &[(LABEL, "t10.QM00001")],
                &[(LABEL, "t10.QM00001")],
                Unproven,
            ),
            (&[(ADDRESS, local)], &[(ADDRESS, local)], Unproven),
        ];
        for (earlier, later, likeness) in cases {
            let found = machine(later).likeness(&machine(earlier));
            assert_eq!(found, likeness, "{earlier:?}, then {later:?}");
        }
    }

    #[test]
    fn a_start_that_can_read_no_serial_forgets_none() {
        let bound = machine(&[(DMI, "a1"), (BOOT, "01")]);
        let noted = machine(&[(BOOT, "01")]).recalling(bound);
        let after_a_boot = |serial| machine(&[(DMI, serial), (BOOT, "02")]).likeness(&noted);
        assert_eq!(["a1", "b2"].map(after_a_boot), [Same, Other]);
    }
}
