//! Words as people type them.

/// A user's text for a message: quoted, short and with no live control characters.
pub fn quote(text: &str) -> String {
    match text.char_indices().nth(40) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}

/// A name without its case, spaces and punctuation, so that `X (m)` reads as `x_m`. A percent sign
/// stays, since it changes what the numbers mean.
pub fn fold(name: &str) -> String {
    let letters = name.chars().filter(|&it| it.is_alphanumeric() || it == '%');
    letters.flat_map(char::to_lowercase).collect()
}

/// Whether `typed` could be a slip for `meant`, or has it as one of its words.
pub fn resembles(typed: &str, meant: &str) -> bool {
    let meant = fold(meant);
    let slips = match meant.len() {
        0..2 => 0,
        2..6 => 1,
        _ => 2,
    };
    let mut words = typed.split(|it: char| !it.is_alphanumeric());
    (meant.len() > 2 && words.any(|word| fold(word) == meant))
        || (typed.len() < 40 && is_slip(&fold(typed), &meant, slips))
}

/// Slips seldom touch the first letter, while `z_m` and `costs` differ on purpose from `y_m` and
/// `posts`.
pub fn is_slip(typed: &str, meant: &str, slips: usize) -> bool {
    typed.chars().next() == meant.chars().next() && strsim::osa_distance(typed, meant) <= slips
}

/// A cell with each stretch of white space as one space, and none at its ends.
pub fn tidy(cell: &str) -> String {
    cell.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// The folded words of a text.
pub fn words(text: &str) -> impl Iterator<Item = String> {
    let words = text.split(|it: char| !it.is_alphabetic());
    words.filter(|it| !it.is_empty()).map(fold)
}

/// Whether a `list` with spaces has this word.
pub fn is_among(word: &str, list: &str) -> bool {
    list.split_whitespace().any(|it| it == word)
}
