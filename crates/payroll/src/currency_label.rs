//! The symbols, abbreviations and ISO 4217 codes that stand beside an amount.

use std::borrow::Cow;

pub const CURRENCY_SYMBOLS: [char; 25] = [
    '$', '€', '£', '¥', '￥', '₹', '₩', '₦', '₱', '₺', '₽', '₪', '₫', '₴', '₸', '₵', '฿', '₡', '₲',
    '₭', '₮', '₼', '₾', '៛', '৳',
];

const CODES: &str = "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB \
    BRL BSD BTN BWP BYN BZD CAD CDF CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR \
    FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES \
    KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR MVR \
    MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF SAR \
    SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX \
    USD UYU UZS VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG";

/// Each label that is not a code, with the codes that it may stand for.
const SIGNS: [(&str, &str); 59] = [
    (
        "$",
        "USD ARS AUD BBD BMD BND BRL BSD BZD CAD CLP COP CUP DOP FJD GYD HKD JMD KYD LRD MXN NAD \
         NZD SBD SGD SRD TTD TWD UYU XCD",
    ),
    ("€", "EUR"),
    ("£", "GBP"),
    ("¥", "JPY CNY"),
    ("￥", "JPY CNY"),
    ("₹", "INR"),
    ("₩", "KRW"),
    ("₦", "NGN"),
    ("₱", "PHP"),
    ("₺", "TRY"),
    ("₽", "RUB"),
    ("₪", "ILS"),
    ("₫", "VND"),
    ("₴", "UAH"),
    ("₸", "KZT"),
    ("₵", "GHS"),
    ("฿", "THB"),
    ("₡", "CRC"),
    ("₲", "PYG"),
    ("₭", "LAK"),
    ("₮", "MNT"),
    ("₼", "AZN"),
    ("₾", "GEL"),
    ("៛", "KHR"),
    ("৳", "BDT"),
    ("US$", "USD"),
    ("A$", "AUD"),
    ("AU$", "AUD"),
    ("C$", "CAD NIO"),
    ("CA$", "CAD"),
    ("HK$", "HKD"),
    ("MX$", "MXN"),
    ("NT$", "TWD"),
    ("NZ$", "NZD"),
    ("R$", "BRL"),
    ("RD$", "DOP"),
    ("S$", "SGD"),
    ("kr", "DKK ISK NOK SEK"),
    ("zł", "PLN"),
    ("Kč", "CZK"),
    ("Ft", "HUF"),
    ("Fr", "CHF"),
    ("lei", "RON"),
    ("лв", "BGN"),
    ("руб", "RUB"),
    ("грн", "UAH"),
    ("дин", "RSD"),
    ("ден", "MKD"),
    ("R", "ZAR"),
    ("RM", "MYR"),
    ("RMB", "CNY"),
    ("Rp", "IDR"),
    ("Rs", "INR LKR MUR NPR PKR"),
    ("Ksh", "KES"),
    ("TL", "TRY"),
    ("S/", "PEN"),
    ("円", "JPY"),
    ("元", "CNY TWD"),
    ("원", "KRW"),
];

/// The English names of common currencies, in the singular.
const NAMES: [(&str, &str); 16] = [
    ("dinar", "BHD DZD IQD JOD KWD LYD RSD TND"),
    ("dirham", "AED MAD"),
    ("dollar", SIGNS[0].1),
    ("euro", "EUR"),
    ("forint", "HUF"),
    ("franc", "CHF BIF CDF DJF GNF KMF RWF XAF XOF XPF"),
    ("lira", "TRY"),
    ("peso", "ARS CLP COP CUP DOP MXN PHP UYU"),
    ("pound", "GBP EGP FKP GIP LBP SDG SHP SSP SYP"),
    ("rand", "ZAR"),
    ("rupee", "INR LKR MUR NPR PKR SCR"),
    ("sterling", "GBP"),
    ("won", "KRW KPW"),
    ("yen", "JPY"),
    ("yuan", "CNY"),
    ("zloty", "PLN"),
];

/// The labels that are usually written with a point, also directly before the number.
const ABBREVIATIONS: [&str; 11] =
    ["kr", "Fr", "Rp", "Rs", "Ksh", "S/", "лв", "руб", "грн", "дин", "ден"];

#[derive(Clone, Copy, Debug)]
pub struct CurrencyLabel {
    pub text: &'static str,
    /// The currencies that it may stand for, separated by spaces.
    codes: &'static str,
}

impl CurrencyLabel {
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.strip_suffix('.').unwrap_or(text);
        let codes = CODES.split(' ').take_while(|_| text.len() == 3).map(|code| (code, code));
        // A lone `r` is not the rand.
        let matches =
            |label: &str| label == text || (text.len() > 1 && label.eq_ignore_ascii_case(text));
        let (text, codes) = SIGNS.into_iter().chain(codes).find(|(label, _)| matches(label))?;
        Some(Self { text, codes })
    }

    /// Reads a word such as `yen` or `Euros`, which is a currency only where the context expects one.
    pub fn parse_name(word: &str) -> Option<Self> {
        let singular = word.strip_suffix(['s', 'S']).unwrap_or(word);
        let (text, codes) =
            NAMES.into_iter().find(|(name, _)| name.eq_ignore_ascii_case(singular))?;
        Some(Self { text, codes })
    }

    /// Whether both certainly name one currency, as `€` and `EUR` do, but not `$` and `CAD`.
    pub fn is_same_as(self, other: Self) -> bool {
        self.codes == other.codes
    }

    pub fn may_stand_for(self, code: &str) -> bool {
        self.text.eq_ignore_ascii_case(code)
            || self.codes.split(' ').any(|own_code| own_code.eq_ignore_ascii_case(code))
    }

    pub fn is_ambiguous(self) -> bool {
        self.codes.contains(' ')
    }

    pub fn is_compatible_with(self, other: Self) -> bool {
        self.codes.split(' ').any(|code| other.codes.contains(code))
    }
}

/// Whether the point after a label could end that label or start the decimals, as in `USD.50`.
/// Convention settles it only for `$.50`, `£.50` and abbreviations such as `Rs.50`.
pub fn has_ambiguous_point(cell: &str) -> bool {
    let Some((prefix, rest)) = cell.split_once('.') else { return false };
    let label_text = prefix.trim_start_matches(|c: char| c.is_whitespace() || c == '+');
    let is_digit = |character: char| character.is_ascii_digit();
    rest.starts_with(is_digit)
        && !label_text.contains(is_digit)
        && !rest.trim_start_matches(is_digit).contains(is_digit)
        && CurrencyLabel::parse(label_text).is_some_and(|label| {
            !label.text.contains(['$', '£']) && !ABBREVIATIONS.contains(&label.text)
        })
}

/// Returns `cell` without the currency label before or after its number, and that label.
pub fn split_label(cell: &str) -> (Cow<'_, str>, Option<CurrencyLabel>) {
    let is_digit = |character: char| character.is_ascii_digit();
    let prefix = cell.split(is_digit).next().unwrap_or_default();
    let suffix = cell[prefix.len()..].rsplit(is_digit).next().unwrap_or_default();
    let (mut number, mut result) = (Cow::from(cell), None::<CurrencyLabel>);
    for affix in [prefix, suffix].into_iter().filter(|affix| !affix.is_empty()) {
        let text = affix.trim_matches(|c: char| c.is_whitespace() || "+-−–—()".contains(c));
        let Some(label) = CurrencyLabel::parse(text) else { continue };
        // The point of `$.50` belongs to the number, and that of `Fr. 50` to the label.
        let text = if text.contains(CURRENCY_SYMBOLS) { text.trim_end_matches('.') } else { text };
        // `R100` is more often a reference.
        let is_reference = affix == "R" && !cell.contains(['.', ',']);
        if !is_reference && result.is_none_or(|other| other.is_compatible_with(label)) {
            number = number.replacen(text, "", 1).trim().to_owned().into();
            result = Some(label);
        }
    }
    (number, result)
}
