//! The inner loops of the genotype scan. They classify the frequent calls and leave the others to the parser.
//!
//! AVX2 handles whole vectors, and portable code the remainder.

use super::{CALL_CLASS_COUNT, CallClass};

/// One bitmap for each [`CallClass`], initially zero, with a spare word after the last sample.
pub(super) type ClassBitmaps = [Vec<u64>; CALL_CLASS_COUNT];

/// The location of a VCF call that a kernel did not classify.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CallLocation {
    pub column: u32,
    /// The offset of the byte after the tab.
    pub offset: u32,
}

/// Evaluates to the result of the AVX2 kernel, or to `$default` where the CPU lacks it.
macro_rules! run_vector_kernel {
    ($kernel:ident($($argument:expr),*), $default:expr) => {
        'kernel: {
            #[cfg(target_arch = "x86_64")]
            if super::avx2::is_supported() {
                // SAFETY: the CPU supports the features that the kernels enable.
                break 'kernel unsafe { super::avx2::$kernel($($argument),*) };
            }
            $default
        }
    };
}

/// Returns the classes of the call that starts `text`, or `None` if it is not a frequent call.
#[inline]
fn classify_text_call(text: &[u8]) -> Option<&'static [CallClass]> {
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

#[inline]
fn insert_classes(bitmaps: &mut ClassBitmaps, classes: &[CallClass], column: usize) {
    classes.iter().for_each(|&class| bitmaps[class as usize][column / 64] |= 1 << (column % 64));
}

/// Classifies VCF calls that are a tab and three bytes, and appends the other columns to `unclassified`.
pub(super) fn classify_diploid_text(calls: &[[u8; 4]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    let first_column = run_vector_kernel!(classify_diploid_text(calls, bitmaps, unclassified), 0);
    for (column, call) in calls.iter().enumerate().skip(first_column) {
        match classify_text_call(&call[1..]).filter(|_| matches!(call, [b'\t', _, b'/' | b'|', _])) {
            Some(classes) => insert_classes(bitmaps, classes, column),
            None => unclassified.push(column as u32),
        }
    }
}

/// Classifies BCF calls of two 8-bit values, and appends the other columns to `unclassified`.
pub(super) fn classify_binary(calls: &[[u8; 2]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    let first_column = run_vector_kernel!(classify_binary(calls, bitmaps, unclassified), 0);
    for (column, call) in calls.iter().enumerate().skip(first_column) {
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
    let (start, mut column) = run_vector_kernel!(classify_text(text, sample_count, bitmaps, unclassified), (0, 0));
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
    use super::*;

    /// Requires equal results for the first column (the vector path) and for the last (the portable path).
    fn check_paths_agree(call: &[u8], column_count: usize, classify: impl Fn(&mut ClassBitmaps) -> Vec<u32>) {
        let mut bitmaps = [(); _].map(|()| vec![0; column_count / 64 + 2]);
        let unclassified = classify(&mut bitmaps);
        let describe = |column: usize| {
            (
                bitmaps.each_ref().map(|bitmap| bitmap[column / 64] >> (column % 64) & 1),
                unclassified.contains(&(column as u32)),
            )
        };
        assert_eq!(describe(0), describe(column_count - 1), "{call:?}");
    }

    fn check_fixed_width<const N: usize>(call: [u8; N], kernel: fn(&[[u8; N]], &mut ClassBitmaps, &mut Vec<u32>)) {
        check_paths_agree(&call, 65, |bitmaps| {
            let mut unclassified = Vec::new();
            kernel(&[call; 65], bitmaps, &mut unclassified);
            unclassified
        });
    }

    #[test]
    fn vector_and_portable_kernels_classify_calls_equally() {
        let alphabet = b"\0\t-./0123:|\xae\xff";
        for call in (0..=u16::MAX).map(u16::to_le_bytes) {
            check_fixed_width(call, classify_binary);
            check_fixed_width([b'\t', call[0], b'|', call[1]], classify_diploid_text);
        }
        for index in 0..alphabet.len().pow(4) {
            let call = [0, 1, 2, 3].map(|digit| alphabet[index / alphabet.len().pow(digit) % alphabet.len()]);
            check_fixed_width(call, classify_diploid_text);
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
}
