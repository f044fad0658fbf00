//! A run's blocks, and what each is for.

use serde::{Deserialize, Serialize};

use crate::wire::SHORT_TAG_LEN;
use crate::{Slot, TAG_LEN};

/// What a block is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stage {
    /// The whole of a run without a fence.
    Gossip,
    /// Stations save.
    Silence,
    /// Each fixed station promises its cover to each listener that has it on its roll.
    RollCall,
    /// Each listener says whom it has heard.
    Verdicts,
    /// Each station promises what it has added to its covers, for listeners that are short of them. Each
    /// listener says which acceptors it would name.
    Raises,
    /// The list of the live listener nearest the centre, the root, travels to everyone.
    Naming,
    /// Each listener tells its callers to call.
    #[serde(rename = "orders")]
    CallRequests,
    /// They acknowledge.
    Acknowledgements,
    /// Each listener that has opened invites the rovers.
    Invitations,
    /// Invited rovers offer their entries.
    #[serde(rename = "entries")]
    Contest,
    /// Each listener names those that it has heard, and so gives them reservations.
    Echoes,
    /// Each listener tells its neighbours its new entries, in case it fails.
    Reports,
    /// Admitted rovers hand over what is too long for an entry.
    #[serde(rename = "parcels")]
    Blobs,
    /// Fixed stations find out which of them have failed since the roll call.
    Watch,
    /// They tell each other.
    Absences,
    /// Those that have seen a fault ask for the [retry](Block::is_retry) that follows, and others pass that on.
    RetryRequests,
    /// A root that has heard no request calls for the voters' entries, and that travels to everyone.
    Summons,
    /// Each fixed station says which snapshot it holds, and that travels to the acceptors.
    VoterEntries,
    /// So do the rovers' entries, and any snapshot that the acceptors lack.
    Gather,
    /// They tell each other which they lack, and hand those over.
    Pool,
    /// The acceptors find which of them has heard best, and so is the **proposer**.
    Offers,
    /// They lock its draft.
    Locks,
    /// The proposer sends each piece once: before the locks in case it dies, and after them.
    Launch,
    /// The proposal travels to everyone.
    Spread,
    /// Each fixed station that has saved it votes, and the votes travel to the centre.
    Count,
    /// Word of a quorum travels to everyone.
    Decision,
    /// So do announcements and missed results.
    Delivery,
    /// Fixed stations repeat the current epoch for stations that were away.
    #[serde(rename = "notice")]
    Beacon,
    /// In the window for reports, every rover's row travels to everyone.
    Exchange,
    /// Fixed stations that will retry that tell the rovers to stay awake.
    Rousing,
}

impl Stage {
    /// Whether rovers may transmit in it.
    pub fn opens_cells(self) -> bool {
        matches!(self, Stage::Contest | Stage::Blobs)
    }

    /// Whether fixed stations find out about each other in it. Elsewhere rovers bear on which frames are filler.
    pub fn concerns_fence_alone(self) -> bool {
        use Stage::*;
        matches!(
            self,
            RollCall
                | Verdicts
                | Raises
                | Naming
                | CallRequests
                | Acknowledgements
                | Watch
                | Absences
        )
    }

    /// Whether rovers may listen in it.
    pub fn is_for_rovers(self) -> bool {
        use Stage::*;
        matches!(
            self,
            Invitations | Echoes | Spread | Decision | Delivery | Beacon | Exchange | Rousing
        )
    }

    /// That of its frames with so long a body. The beacon's have a seal of their own, which every release opens.
    pub(crate) fn frame_len(self, body_len: usize) -> usize {
        let is_beacon = self == Stage::Beacon;
        body_len + if is_beacon { TAG_LEN } else { SHORT_TAG_LEN }
    }

    /// What its frames are sealed for, besides their slot.
    pub(crate) fn binding(self) -> Binding {
        use Stage::*;
        match self {
            Contest | Echoes | Reports | Blobs | Summons | VoterEntries | Gather | Pool
            | Offers | Locks => Binding::Acceptors,
            Count | Decision => Binding::Proposal,
            Gossip | Silence | RollCall | Verdicts | Raises | Naming | CallRequests
            | Acknowledgements | Invitations | Watch | Absences | RetryRequests | Launch
            | Spread | Delivery | Beacon | Exchange | Rousing => Binding::Nothing,
        }
    }

    /// Whether it takes rovers' rows toward the root.
    pub(crate) fn is_inward(self) -> bool {
        matches!(self, Stage::Reports | Stage::Gather)
    }
}

/// A frame opens only at a station that agrees with its sender on this.
#[derive(Clone, Copy)]
pub(crate) enum Binding {
    Nothing,
    /// The name of the list of acceptors.
    Acceptors,
    /// The proposal's digest.
    Proposal,
}

/// Slots of one length, whose plans are all made before the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Block {
    /// What it is for.
    pub stage: Stage,
    /// Its place in the run.
    pub index: usize,
    /// How many blocks of its stage come before it.
    pub nth: usize,
    /// Its first slot.
    pub first_slot: Slot,
    /// Its slots. A slow radio's pause follows them.
    pub slots: usize,
    /// The bytes of a frame before its tag.
    pub body_len: usize,
    /// How long it takes, with that pause.
    pub ns: u64,
    /// Whether nobody transmits in it unless fixed stations have seen a fault, such as a flood. No rover bears on that.
    pub is_retry: bool,
}

impl Block {
    /// The bytes of a frame with its tag.
    pub fn frame_len(&self) -> usize {
        self.stage.frame_len(self.body_len)
    }

    /// Whether its frames are the same wherever the rovers are, and so may open at every station.
    pub(crate) fn is_common(&self) -> bool {
        use Stage::*;
        match self.stage {
            RollCall | Verdicts | Raises | Naming | Acknowledgements | Invitations | Watch
            | Absences | RetryRequests | Summons | VoterEntries | Offers | Locks | Launch
            | Spread | Count | Decision | Rousing => true,
            // So that no station agrees to call without the cell's draws.
            CallRequests => false,
            Gossip | Silence | Contest | Echoes | Reports | Blobs | Gather | Pool | Delivery
            | Beacon | Exchange => false,
        }
    }
}
