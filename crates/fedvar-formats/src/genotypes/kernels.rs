//! The inner loops of the genotype scan. They classify the frequent calls and leave the others to the parser.
//!
//! The fixed-width kernels pad their last vector. The variable-width one leaves its remainder to portable code.

use super::{CallClass, ClassBitmaps};

/// The location of a VCF call that a kernel did not classify.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CallLocation {
    pub column: u32,
    /// The offset of the byte after the tab.
    pub offset: u32,
}

/// Evaluates to the result of a vector kernel, or to `$default` where the CPU lacks it.
macro_rules! run_vector_kernel {
    ($module:ident::$kernel:ident($($argument:expr),*), $default:expr) => {
        'kernel: {
            #[cfg(target_arch = "x86_64")]
            if crate::genotypes::$module::is_supported() {
                // SAFETY: the CPU supports the features that the kernels enable.
                break 'kernel unsafe { crate::genotypes::$module::$kernel($($argument),*) };
            }
            $default
        }
    };
}

/// Returns the classes of the call that starts `text`, or `None` if it is not a frequent call.
#[inline]
pub(super) fn classify_text_call(text: &[u8]) -> Option<&'static [CallClass]> {
    let is_end = |rest: &[u8]| matches!(rest, [] | [b':' | b'\t', ..]);
    Some(match *text {
        [first, b'/' | b'|', second, ref rest @ ..] if is_end(rest) => match &[first, second] {
            b"00" => &[],
            b"01" | b"10" => &[CallClass::Heterozygous],
            b"11" => &[CallClass::Homozygous],
            b".." => &[CallClass::Uncalled],
            _ => return None,
        },
        [b'0', ref rest @ ..] if is_end(rest) => &[CallClass::SinglyCalled],
        [b'1', ref rest @ ..] if is_end(rest) => &[CallClass::SinglyCalled, CallClass::Hemizygous],
        [b'.', ref rest @ ..] if is_end(rest) => &[CallClass::Uncalled],
        _ => return None,
    })
}

/// Lists the calls after the `selected_tabs`, which are among the `tabs` of the bytes at `start` and `first_column`.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn list_calls(
    mut selected_tabs: u64,
    tabs: u64,
    start: usize,
    first_column: usize,
    locations: &mut Vec<CallLocation>,
) {
    while selected_tabs != 0 {
        let column = first_column as u32 + (tabs & !selected_tabs & (selected_tabs - 1)).count_ones();
        locations.push(CallLocation { column, offset: start as u32 + selected_tabs.trailing_zeros() + 1 });
        selected_tabs &= selected_tabs - 1;
    }
}

#[inline]
pub(super) fn insert_classes(bitmaps: &mut ClassBitmaps, classes: &[CallClass], column: usize) {
    classes.iter().for_each(|&class| bitmaps.insert(class, column));
}

/// Classifies VCF calls that are a tab and three bytes, and appends the other columns to `unclassified`.
pub(super) fn classify_diploid_text(calls: &[[u8; 4]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    run_vector_kernel!(
        avx2::classify_diploid_text(calls, bitmaps, unclassified),
        classify_diploid_text_portably(calls, bitmaps, unclassified)
    );
}

fn classify_diploid_text_portably(calls: &[[u8; 4]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    for (column, call) in calls.iter().enumerate() {
        match classify_text_call(&call[1..]).filter(|_| matches!(call, [b'\t', _, b'/' | b'|', _])) {
            Some(classes) => insert_classes(bitmaps, classes, column),
            None => unclassified.push(column as u32),
        }
    }
}

/// Classifies BCF calls of two 8-bit values, and appends the other columns to `unclassified`.
pub(super) fn classify_binary(calls: &[[u8; 2]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    run_vector_kernel!(
        avx2::classify_binary(calls, bitmaps, unclassified),
        classify_binary_portably(calls, bitmaps, unclassified)
    );
}

fn classify_binary_portably(calls: &[[u8; 2]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    for (column, call) in calls.iter().enumerate() {
        // The low bit is the phase, and 0x81 ends a haploid call.
        let classes: &[CallClass] = match call {
            [2 | 3, 2 | 3] => &[],
            [2 | 3, 4 | 5] | [4 | 5, 2 | 3] => &[CallClass::Heterozygous],
            [4 | 5, 4 | 5] => &[CallClass::Homozygous],
            [0 | 1, 0 | 1 | 0x81] => &[CallClass::Uncalled],
            [2 | 3, 0x81] => &[CallClass::SinglyCalled],
            [4 | 5, 0x81] => &[CallClass::SinglyCalled, CallClass::Hemizygous],
            _ => {
                unclassified.push(column as u32);
                continue;
            }
        };
        insert_classes(bitmaps, classes, column);
    }
}

/// Classifies the first `sample_count` columns of `text`, which start with GT, and counts all columns.
pub(super) fn classify_text(
    text: &[u8],
    sample_count: usize,
    bitmaps: &mut ClassBitmaps,
    unclassified: &mut Vec<CallLocation>,
) -> usize {
    let prefix = if text.len() < 64 {
        (0, 0)
    } else {
        run_vector_kernel!(
            avx512::classify_text(text, sample_count, bitmaps, unclassified),
            run_vector_kernel!(avx2::classify_text(text, sample_count, bitmaps, unclassified), (0, 0))
        )
    };
    classify_text_suffix(text, prefix, sample_count, bitmaps, unclassified)
}

/// Does what [`classify_text`] does after the first `start` bytes, which hold `column` columns.
fn classify_text_suffix(
    text: &[u8],
    (start, mut column): (usize, usize),
    sample_count: usize,
    bitmaps: &mut ClassBitmaps,
    unclassified: &mut Vec<CallLocation>,
) -> usize {
    for offset in memchr::memchr_iter(b'\t', &text[start..]).map(|index| start + index + 1) {
        match classify_text_call(&text[offset..]) {
            _ if column >= sample_count => {}
            Some(classes) => insert_classes(bitmaps, classes, column),
            None => unclassified.push(CallLocation { column: column as u32, offset: offset as u32 }),
        }
        column += 1;
    }
    column
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    type PrefixKernel<'a> = dyn Fn(&mut ClassBitmaps, &mut Vec<CallLocation>) -> (usize, usize) + 'a;

    /// Requires equal results for the first column (the vector path) and for the last (the portable path).
    fn check_paths_agree(call: &[u8], column_count: usize, classify: impl Fn(&mut ClassBitmaps) -> Vec<u32>) {
        let mut bitmaps = ClassBitmaps::new(column_count);
        let unclassified = classify(&mut bitmaps);
        let describe = |column: usize| {
            (
                Vec::from_iter(
                    bitmaps.list_members().into_iter().filter(|entry| entry.0 == column as u32).map(|entry| entry.1),
                ),
                unclassified.contains(&(column as u32)),
            )
        };
        assert_eq!(describe(0), describe(column_count - 1), "{call:?}");
    }

    type FixedWidthKernel<const N: usize> = fn(&[[u8; N]], &mut ClassBitmaps, &mut Vec<u32>);

    /// Requires equal results from both `kernels`, for a whole vector group and a padded one.
    fn check_fixed_width<const N: usize>(call: [u8; N], kernels: [FixedWidthKernel<N>; 2]) {
        let [actual, expected] = kernels.map(|kernel| {
            let (mut bitmaps, mut unclassified) = (ClassBitmaps::new(65), Vec::new());
            kernel(&[call; 65], &mut bitmaps, &mut unclassified);
            (bitmaps.list_members(), unclassified)
        });
        assert_eq!(actual, expected, "{call:?}");
    }

    #[test]
    fn vector_and_portable_kernels_classify_calls_equally() {
        let alphabet = b"\0\t-./0123:|\xae\xff";
        for call in (0..=u16::MAX).map(u16::to_le_bytes) {
            check_fixed_width(call, [classify_binary, classify_binary_portably]);
            check_fixed_width([b'\t', call[0], b'|', call[1]], [classify_diploid_text, classify_diploid_text_portably]);
        }
        for index in 0..alphabet.len().pow(4) {
            let call = [0, 1, 2, 3].map(|digit| alphabet[index / alphabet.len().pow(digit) % alphabet.len()]);
            check_fixed_width(call, [classify_diploid_text, classify_diploid_text_portably]);
            if !call.contains(&b'\t') {
                check_paths_agree(&call, 30, |bitmaps| {
                    let mut unclassified = Vec::new();
                    assert_eq!(
                        classify_text(&[b"\t", &call[..]].concat().repeat(30), 30, bitmaps, &mut unclassified),
                        30
                    );
                    unclassified.iter().map(|location| location.column).collect()
                });
            }
        }
    }

    #[test]
    fn every_variable_width_kernel_equals_the_portable_one() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let calls =
            ["0/0", "0|1", "1/0", "1|1", "./.", "0", "1", ".", "0/0:3,4:7", "1:9", "", "0/2", "./1", "10", "0/1/1"];
        for _ in 0..2000 {
            let (column_count, calls) =
                (random.random_range(0..3000usize), &calls[..random.random_range(1..=calls.len())]);
            let mut text = Vec::new();
            (0..column_count)
                .for_each(|_| text.extend([b"\t", calls.choose(&mut random).unwrap().as_bytes()].concat()));
            for _ in 0..column_count / 20 {
                let index = random.random_range(0..text.len());
                text[index] = random.random();
            }
            let sample_count = column_count - random.random_range(0..=column_count / 10);
            let classify = |kernel: &PrefixKernel<'_>| {
                let (mut bitmaps, mut others) = (ClassBitmaps::new(sample_count), Vec::new());
                let prefix = kernel(&mut bitmaps, &mut others);
                (
                    classify_text_suffix(&text, prefix, sample_count, &mut bitmaps, &mut others),
                    bitmaps.list_members(),
                    others,
                )
            };
            let expected = classify(&|_, _| (0, 0));
            assert!(
                expected
                    == classify(&|bitmaps, others| run_vector_kernel!(
                        avx2::classify_text(&text, sample_count, bitmaps, others),
                        (0, 0)
                    ))
            );
            assert!(
                expected
                    == classify(&|bitmaps, others| run_vector_kernel!(
                        avx512::classify_text(&text, sample_count, bitmaps, others),
                        (0, 0)
                    ))
            );
        }
    }
}
