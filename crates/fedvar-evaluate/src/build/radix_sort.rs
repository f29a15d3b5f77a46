//! Sorts by integer keys that differ in few bits, as the positions of one interval do.

const DIGIT_BIT_COUNT: u32 = 10;
/// Fewer items do not repay the counts of a pass.
const MIN_ITEM_COUNT: usize = 512;

/// Sorts `items` stably. It makes one pass for each 10 bits in which their keys differ.
pub fn sort_by_integer<T: Copy>(items: &mut Vec<T>, get_key: impl Fn(&T) -> u64) {
    if items.len() < MIN_ITEM_COUNT || items.is_sorted_by_key(&get_key) {
        return items.sort_by_key(get_key);
    }
    let first_key = get_key(&items[0]);
    let mut unsorted_bits = items.iter().fold(0, |bits, item| bits | get_key(item) ^ first_key);
    let mut output = items.clone();
    while unsorted_bits != 0 {
        let shift = unsorted_bits.trailing_zeros();
        let get_digit = |item: &T| (get_key(item) >> shift) as usize % (1 << DIGIT_BIT_COUNT);
        let mut offsets = [0; 1 << DIGIT_BIT_COUNT];
        items.iter().for_each(|item| offsets[get_digit(item)] += 1);
        offsets.iter_mut().fold(0, |start, offset| start + std::mem::replace(offset, start));
        for item in items.iter() {
            let offset = &mut offsets[get_digit(item)];
            output[*offset] = *item;
            *offset += 1;
        }
        std::mem::swap(items, &mut output);
        unsorted_bits &= u64::MAX.unbounded_shl(shift + DIGIT_BIT_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn order_equals_that_of_a_stable_sort() {
        for mask in [0, 1, 0xfff, 0xf000_0000_00ff_ff00, u64::MAX] {
            let compute_key = |index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(17) & mask;
            let mut items = Vec::from_iter((0..3000).map(|index| (compute_key(index), index)));
            let mut expected = items.clone();
            expected.sort_by_key(|item| item.0);
            sort_by_integer(&mut items, |item| item.0);
            assert_eq!(items, expected, "{mask:x}");
        }
    }
}
