//! The translations of transcripts on one reference, which queries and tasks share.

use std::sync::Arc;

use fedvar_consequence::{GeneticCode, TranscriptModel, TranslationError};
use fedvar_genome::contig::ContigKey;
use fedvar_genome::normalize::ContigSequence;
use fedvar_genome::transcript::Transcript;
use quick_cache::sync::Cache;
use quick_cache::{Equivalent, Weighter};

/// It holds those of all main human transcripts.
const MAX_SIZE: u64 = 128 << 20;
const ESTIMATED_MODEL_COUNT: usize = 1024;

type Key = (ContigKey, Transcript);
type Entry = Result<Arc<TranscriptModel>, TranslationError>;

/// It hashes like a [`Key`].
#[derive(Hash)]
struct KeyReference<'a>(&'a ContigKey, &'a Transcript);

impl Equivalent<Key> for KeyReference<'_> {
    fn equivalent(&self, (contig, transcript): &Key) -> bool {
        (self.0, self.1) == (contig, transcript)
    }
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<Key, Entry> for EntryWeighter {
    fn weight(&self, (_, transcript): &Key, entry: &Entry) -> u64 {
        let model_size = entry.as_ref().map_or(0, |model| model.estimate_size());
        (size_of::<(Key, Entry)>() + size_of_val(&*transcript.exons) + model_size) as u64
    }
}

pub(crate) struct TranscriptModels(Cache<Key, Entry, EntryWeighter>);

impl TranscriptModels {
    pub fn new() -> Self {
        Self(Cache::with_weighter(ESTIMATED_MODEL_COUNT, MAX_SIZE, EntryWeighter))
    }

    /// `sequence` is that of `contig`.
    pub fn get_model(&self, contig: &ContigKey, transcript: &Transcript, sequence: &dyn ContigSequence) -> Entry {
        self.0.get(&KeyReference(contig, transcript)).unwrap_or_else(|| {
            let entry =
                TranscriptModel::new(transcript.clone(), sequence, GeneticCode::for_contig(contig)).map(Arc::new);
            self.0.insert((contig.clone(), transcript.clone()), entry.clone());
            entry
        })
    }
}
