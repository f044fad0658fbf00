//! Numbers and names as spreadsheets write them. What could be read in two ways is refused.

/// What separates a number from its fraction throughout one file.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Mark {
    #[default]
    Point,
    Comma,
    /// The file's only marks could as well group thousands.
    Unclear,
}

impl Mark {
    /// The mark that `numbers` use. One that is not `usual` for the file must prove itself, as
    /// it does in any of the `degrees`, which have no thousands.
    pub fn of<'a>(
        numbers: impl Iterator<Item = &'a str> + Clone,
        mut degrees: impl Iterator<Item = &'a str>,
        usual: Mark,
    ) -> Mark {
        let (unusual, usual_sign, sign) = match usual {
            Mark::Comma => (Mark::Point, ',', '.'),
            _ => (Mark::Comma, '.', ','),
        };
        let mut marked = numbers.clone().filter(|it| it.contains(sign)).peekable();
        if marked.peek().is_none() || numbers.clone().any(|it| it.contains(usual_sign)) {
            usual
        } else if marked.all(could_group_thousands) && !degrees.any(|it| it.contains(sign)) {
            Mark::Unclear
        } else {
            unusual
        }
    }
}

fn could_group_thousands(text: &str) -> bool {
    let digits = text.trim_start_matches(['-', '+', '−']);
    let (before, after) = digits.split_once(['.', ',']).unwrap_or_default();
    let is_lead = (1..=3).contains(&before.len()) && !before.starts_with('0');
    is_lead && after.len() == 3 && after.bytes().all(|it| it.is_ascii_digit())
}

const GROUPED: &str = "may have a thousands separator; write numbers without one";

pub fn decimal(text: &str, mark: Mark) -> Result<f64, String> {
    let plain = text.replace('−', "-").replace(',', ".");
    let numeric = |it: char| it.is_ascii_digit() || " .-".contains(it);
    match plain.parse::<f64>() {
        Ok(value) if !value.is_finite() => Err("is not a finite number".to_owned()),
        Ok(value) => match (mark, text.contains(','), text.contains('.')) {
            (_, false, false) | (Mark::Point, false, _) | (Mark::Comma, _, false) => Ok(value),
            (Mark::Unclear, ..) => Err(format!("{GROUPED}, or give one number a fourth decimal")),
            _ => Err(format!(
                "has another decimal mark than the rest of the file, or {GROUPED}"
            )),
        },
        Err(_) if plain.chars().all(numeric) && plain.matches([' ', '.']).count() > 1 => {
            Err(GROUPED.to_owned())
        }
        Err(_) => Err("is not a plain number".to_owned()),
    }
}

pub fn whole(text: &str) -> Result<u32, String> {
    if could_group_thousands(text) {
        return Err(format!("is not a whole number, or {GROUPED}"));
    }
    match text.replace(',', ".").parse::<f64>() {
        Ok(value) if value.is_finite() && value > u32::MAX.into() => {
            Err(format!("overflows: the most is {}", u32::MAX))
        }
        Ok(value) if value >= 0.0 && value.fract() == 0.0 => Ok(value as u32),
        _ => Err("is not a whole number from 0 up".to_owned()),
    }
}

/// An id as a number. `0e12` is hex: a spreadsheet's exponent has a sign.
pub fn id(text: &str) -> Option<u32> {
    let is_hex = text.contains(['e', 'E']) && !text.contains('+');
    whole(text).ok().filter(|_| !is_hex)
}

/// A spreadsheet takes a cell that starts with one of these for a formula, unless `'` leads it.
pub const FORMULA_SIGNS: [char; 5] = ['=', '+', '-', '@', '\''];

/// An id or name in the one spelling by which it is looked up.
pub fn label(text: &str) -> String {
    id(text).map_or_else(|| unescaped(text).to_owned(), |number| number.to_string())
}

pub fn unescaped(text: &str) -> &str {
    let escaped = text.strip_prefix('\'');
    escaped
        .filter(|rest| rest.starts_with(FORMULA_SIGNS))
        .unwrap_or(text)
}

pub fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or_default()
}
