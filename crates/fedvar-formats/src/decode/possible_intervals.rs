//! Derives the possible intervals of one ALT from the fields of its record.

use fedvar_genome::ambiguity::{Shifts, count_symbolic_shifts, find_surrounding_repeat};
use fedvar_genome::breakend::Breakend;
use fedvar_genome::contig::ContigKey;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_genome::interval_link::IntervalLink;
use fedvar_genome::possible_interval::{MAX_OPEN_LENGTH, Placement, PossibleInterval, PossibleKey, READ_MARGIN};
use fedvar_genome::tandem_copy::list_duplication_spans;
use fedvar_genome::variant::{Variant, VariantAttributes};
use fedvar_genome::variant_type::{TypeSet, VariantClass, compute_variant_length};
use fedvar_protocol::file::FieldKey;

use super::RecordDecoder;
use super::fields::{SiteFields, is_same_contig, parse_end_contig, to_position};

/// Visits the key of each possible row of `variant`, and its link if the interval is long.
#[inline(never)]
pub(super) fn visit_possible_intervals(
    decoder: &RecordDecoder<'_>,
    site: &impl SiteFields,
    (variant, attributes): (&Variant, VariantAttributes),
    mut visit: impl FnMut(PossibleKey, Option<IntervalLink>),
) {
    let offset = decoder.moved_region.map_or(0, |region| region.on_x.start - region.on_y.start);
    let (position, is_passing) = (site.position() + offset, site.is_passing());
    let own_name = decoder.moved_region.map_or(decoder.contig_name, |_| "X");
    // An interval with `contig_name` has the file's positions, and one without it those of `variant`.
    derive_intervals(decoder, site, variant, attributes, |contig_name, mut possible| {
        let other_name = contig_name.filter(|name| !is_same_contig(name, decoder.contig_name));
        // The same record on Y has the intervals outside a moved region.
        possible = match (decoder.moved_region, contig_name) {
            (None, _) => possible,
            (Some(region), None) => {
                PossibleInterval { interval: possible.interval.intersect(region.on_x)?, ..possible }
            }
            (Some(region), Some(_)) => possible.move_to_x(region).filter(|_| other_name.is_none())?,
        };
        let read_interval = variant.span().extend_left(READ_MARGIN).extend_right(READ_MARGIN);
        if !possible.is_structural() {
            // Only structural queries read the long intervals.
            possible.interval = possible.interval.intersect(read_interval)?;
        }
        let link = (other_name.is_some() || !read_interval.contains(possible.interval)).then(|| {
            let source = parse_confidence_interval(site, FieldKey::PositionConfidence, position);
            IntervalLink { contig: ContigKey::new(other_name.unwrap_or(own_name)), possible, source, is_passing }
        });
        let origin = link.as_ref().map(|link| (link.contig.clone(), position));
        visit(PossibleKey { possible, is_passing, origin }, link);
        Some(())
    });
}

fn derive_intervals(
    decoder: &RecordDecoder<'_>,
    site: &impl SiteFields,
    variant: &Variant,
    attributes: VariantAttributes,
    mut add_interval: impl FnMut(Option<&str>, PossibleInterval) -> Option<()>,
) {
    if let Some(repeat) = decoder.sequence.and_then(|sequence| find_surrounding_repeat(variant, sequence)) {
        add_interval(None, PossibleInterval::new(repeat, TypeSet::SHORT_INDELS, Placement::Overlap(None)));
    }
    let class = match VariantClass::from_variant(variant, attributes) {
        VariantClass::Mnv => VariantClass::classify_for_coverage(&variant.reference, &variant.alternate),
        class => class,
    };
    if class.is_small() {
        return;
    }
    for span in list_duplication_spans(variant, attributes, decoder.sequence) {
        add_interval(None, PossibleInterval::new(span, VariantClass::Duplication, Placement::Span));
    }
    for key in [FieldKey::ComplexIntervals, FieldKey::Source] {
        let text = site.get_info_text(key).and_then(|text| str::from_utf8(text).ok());
        for (contig_name, possible) in text.unwrap_or_default().split(',').filter_map(parse_typed_locus) {
            add_interval(Some(contig_name), possible);
        }
    }
    let count_shifts =
        |span| decoder.sequence.map_or(Shifts::default(), |sequence| count_symbolic_shifts(span, sequence));
    if class.is_shiftable() {
        for possible in list_repeat_flanks(variant.span(), class, count_shifts(variant.span())) {
            add_interval(None, possible);
        }
    }
    let mut types = class.list_other_readings();
    let breakend = Breakend::parse(&variant.alternate).filter(|_| class == VariantClass::Breakend);
    let contig = ContigKey::new(decoder.contig_name);
    if let Some((event_class, span)) = breakend.and_then(|breakend| breakend.infer_event(&contig, site.position())) {
        add_interval(Some(decoder.contig_name), PossibleInterval::new(span, event_class, Placement::Span));
        types = types.union(event_class.into());
        // A deletion is between its breakends, and a duplication includes both. The sequence has the positions of `variant`.
        let (start, end) =
            (span.start + variant.position - site.position(), span.end + variant.position - site.position());
        let shifts = match event_class {
            VariantClass::SymbolicDeletion if start < end => count_shifts(Interval::new(start, end - 1)),
            VariantClass::Duplication => count_shifts(Interval::new(start.saturating_sub(1), end)),
            _ => Shifts::default(),
        };
        for possible in list_repeat_flanks(span, event_class, shifts) {
            add_interval(Some(decoder.contig_name), possible);
        }
    }
    let mut breakpoints = vec![(FieldKey::PositionConfidence, variant.position)];
    match breakend.and_then(|breakend| breakend.mate).or_else(|| parse_symbolic_mate(site, class, decoder.contig_name))
    {
        None => {
            breakpoints.push((FieldKey::EndConfidence, variant.end));
            let has_extent = !matches!(class, VariantClass::Breakend | VariantClass::SymbolicInsertion);
            if has_extent && compute_variant_length(variant, attributes).is_none() {
                let interval = variant.span().extend_right(MAX_OPEN_LENGTH);
                add_interval(None, PossibleInterval::new(interval, types, Placement::OpenEnd));
            }
        }
        Some((contig_name, position)) => {
            let interval = parse_confidence_interval(site, FieldKey::EndConfidence, position);
            let placement = Placement::Mate(site.position());
            add_interval(Some(contig_name), PossibleInterval::new(interval, VariantClass::Breakend, placement));
        }
    }
    let length = compute_variant_length(variant, attributes).or(attributes.get_insertion_length());
    for (key, position) in breakpoints {
        let interval = parse_confidence_interval(site, key, position);
        if interval.base_count() > 1 {
            // The record can have written the variant anywhere in its repeat.
            add_interval(
                None,
                PossibleInterval::new(attributes.extend_span(interval), types, Placement::Overlap(length)),
            );
        }
    }
}

/// Yields the bases beside `span` that the other placements of its variant cover.
fn list_repeat_flanks(span: Interval, class: VariantClass, shifts: Shifts) -> impl Iterator<Item = PossibleInterval> {
    let length = span.end - span.start;
    let flanks = [
        (span.start.saturating_sub(shifts.left).max(1)..span.start, Placement::Start(length)),
        (span.end + 1..span.end + 1 + shifts.right, Placement::End(length)),
    ];
    let flanks = flanks.into_iter().filter(|(positions, _)| !positions.is_empty());
    flanks.map(move |(positions, placement)| {
        PossibleInterval::new(Interval::new(positions.start, positions.end - 1), class, placement)
    })
}

/// Returns `position` widened by the offsets of CIPOS or CIEND, of all ALTs.
fn parse_confidence_interval(site: &impl SiteFields, key: FieldKey, position: u64) -> Interval {
    let offsets = site.parse_info_values(key).into_iter().flatten().flatten();
    let bounds = offsets.map(|offset| position.saturating_add_signed(offset).clamp(1, MAX_POSITION));
    bounds.fold(Interval::new(position, position), |interval, bound| interval.enclose(Interval::new(bound, bound)))
}

/// Parses an entry of CPX_INTERVALS or SOURCE, such as `DUP_chr6:6000-15000`.
fn parse_typed_locus(text: &str) -> Option<(&str, PossibleInterval)> {
    let (name, range) = text.rsplit_once(':')?;
    let (start, end) = range.split_once('-')?;
    let interval = Interval::new(start.parse().ok()?, end.parse().ok()?);
    let typed_name = name.split_once('_').and_then(|(id, name)| Some((VariantClass::from_type_name(id)?, name)));
    // The source of an insertion is copied.
    let (class, contig_name) = typed_name.unwrap_or((VariantClass::SymbolicInsertion, name));
    let class = if class == VariantClass::SymbolicInsertion { VariantClass::Duplication } else { class };
    let is_valid = (interval.start..=MAX_POSITION).contains(&interval.end);
    is_valid.then(|| (contig_name, PossibleInterval::new(interval, class, Placement::Span)))
}

/// Returns INFO/CHR2 with END2, POS2 or CHR2_POS, or else with END if that is on another contig.
fn parse_symbolic_mate<'a>(
    site: &'a impl SiteFields,
    class: VariantClass,
    contig_name: &str,
) -> Option<(&'a str, u64)> {
    let name =
        parse_end_contig(site).filter(|_| matches!(class, VariantClass::Breakend | VariantClass::OtherSymbolic))?;
    let parse_position = |key| to_position((*site.parse_info_values(key)?.first()?)? as f64);
    let position =
        [FieldKey::MateEnd, FieldKey::MatePosition, FieldKey::EndContigPosition].into_iter().find_map(parse_position);
    Some((name, position.or_else(|| site.parse_end().filter(|_| !is_same_contig(name, contig_name)))?))
}
