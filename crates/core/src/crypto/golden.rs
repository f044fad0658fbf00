//! Golden frames: recorded bytes, for the layout that the key names.
//!
//! Two programs that share a key must read each other's frames alike. A writer and a reader that
//! change together pass every round trip, so only recorded bytes can tell.

use std::path::Path;
use std::{env, fs};

use crate::wire::FRAME_LAYOUT;

/// Fails unless `bytes` are those recorded under `name` for this [`FRAME_LAYOUT`].
/// `RECORD_GOLDEN=1` records a name that is new to the layout, and never replaces one.
pub(crate) fn pin(name: &str, bytes: &[u8]) {
    let folder = FRAME_LAYOUT.escape_ascii().to_string().replace(' ', "-");
    let folder = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden")).join(folder);
    let (file, hex) = (folder.join(name), const_hex::encode(bytes));
    if env::var_os("RECORD_GOLDEN").is_some() && !file.exists() {
        fs::create_dir_all(folder).unwrap();
        fs::write(&file, format!("{hex}\n")).unwrap();
    }
    let golden = fs::read_to_string(&file).expect("record it with RECORD_GOLDEN=1");
    assert_eq!(
        hex,
        golden.trim_end(),
        "`{name}` has changed. Raise FRAME_LAYOUT, record its frames with RECORD_GOLDEN=1, and \
         delete the old layout's."
    );
}
