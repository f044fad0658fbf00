//! A frame has a dozen hearers, or hundreds, and opening it costs more than most of them do with it.

use std::borrow::Cow;
use std::sync::{Mutex, OnceLock};

use quiet_mesh_core::{Received, Shared};

/// Half of a seal's digest key, and a binding.
type Attempt = ([u8; 16], Option<u64>);

/// One transmission, which all its hearers hold.
pub struct Frame {
    bytes: Vec<u8>,
    /// It opens in one way at most.
    opened: OnceLock<(Attempt, Vec<u8>)>,
    /// Filler opens in none, and each hearer tries all its squares.
    failed: Mutex<Vec<Attempt>>,
    parsed: OnceLock<Shared>,
}

impl Frame {
    /// One that nobody has opened yet.
    pub fn new(bytes: Vec<u8>) -> Self {
        let (opened, failed, parsed) = Default::default();
        Frame {
            bytes,
            opened,
            failed,
            parsed,
        }
    }
}

impl Received for Frame {
    fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn parsed(&self, read: &dyn Fn() -> Shared) -> Option<&Shared> {
        Some(self.parsed.get_or_init(read))
    }

    fn body(
        &self,
        (key, binding): (&[u8; 32], Option<u64>),
        open: &dyn Fn() -> Option<Vec<u8>>,
    ) -> Option<Cow<'_, [u8]>> {
        let attempt = (*key.first_chunk()?, binding);
        let (way, body) = self.opened.get().or_else(|| {
            let failed = || self.failed.lock().expect("nothing panics under it");
            if failed().contains(&attempt) {
                return None;
            }
            let Some(body) = open() else {
                failed().push(attempt);
                return None;
            };
            Some(self.opened.get_or_init(|| (attempt, body)))
        })?;
        (*way == attempt).then_some(Cow::Borrowed(body))
    }
}

#[test]
fn a_frame_opens_once_and_only_for_its_own_key_and_binding() {
    let (frame, right, wrong) = (Frame::new(vec![9]), &[1; 32], &[2; 32]);
    let again = |attempt| frame.body(attempt, &|| unreachable!());
    assert_eq!(frame.body((wrong, None), &|| None), None);
    assert_eq!(again((wrong, None)), None);
    assert!(frame.body((right, None), &|| Some(vec![7])).is_some());
    assert_eq!(again((right, None)).as_deref(), Some(&[7][..]));
    assert_eq!(
        [again((right, Some(0))), again((wrong, None))],
        [None, None]
    );
}
