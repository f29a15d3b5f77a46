//! LEB128 integers and length-prefixed byte strings.

#[inline]
pub fn write_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Advances `input` past one integer, or returns `None` if it is truncated or longer than 10 bytes.
#[inline(always)]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let value;
    (value, *input) = match **input {
        [first @ ..0x80, ref rest @ ..] => (first.into(), rest),
        [first, second @ ..0x80, ref rest @ ..] => (u64::from(first & 0x7f) | u64::from(second) << 7, rest),
        [first, second, third @ ..0x80, ref rest @ ..] => {
            (u64::from(first & 0x7f) | u64::from(second & 0x7f) << 7 | u64::from(third) << 14, rest)
        }
        _ => read_long_varint(input)?,
    };
    Some(value)
}

#[inline]
fn read_long_varint(mut input: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for index in 0..10 {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some((value, input));
        }
    }
    None
}

#[inline]
pub fn read_varint_u32(input: &mut &[u8]) -> Option<u32> {
    read_varint(input)?.try_into().ok()
}

#[inline]
pub fn write_byte_string(bytes: &[u8], output: &mut Vec<u8>) {
    write_varint(bytes.len() as u64, output);
    output.extend_from_slice(bytes);
}

#[inline]
pub fn read_byte_string<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let size = read_varint(input)?.try_into().ok()?;
    input.split_off(..size)
}
