//! A query's conditions on people, and the bodies of `/v1/columns`.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Number, Value};
use utoipa::ToSchema;

/// The condition on one column of the sample sheets. An empty cell meets none.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum PeopleCondition {
    /// The same as `any`.
    Values(Vec<String>),
    Operators(PeopleOperators),
}

/// `min` and `max` are for a column of numbers, and the others for categories and terms.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PeopleOperators {
    /// Inclusive.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub min: Option<Number>,
    /// Inclusive.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    pub max: Option<Number>,
    /// The person has at least one of these values. A term also matches its descendants.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub any: Vec<String>,
    /// The person has each of these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub all: Vec<String>,
    /// The person's cell has other values, and none of these.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub none: Vec<String>,
}

/// An untagged derivation would not name the field or the value that is wrong.
impl<'de> Deserialize<'de> for PeopleCondition {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let condition = match Value::deserialize(input)? {
            value @ Value::Object(_) => serde_json::from_value(value).map(Self::Operators),
            value => serde_json::from_value(value).map(Self::Values),
        };
        condition.map_err(D::Error::custom)
    }
}

impl From<PeopleOperators> for PeopleCondition {
    fn from(operators: PeopleOperators) -> Self {
        let list = PeopleOperators { any: operators.any.clone(), ..PeopleOperators::default() };
        if operators == list { Self::Values(list.any) } else { Self::Operators(operators) }
    }
}

impl PeopleCondition {
    pub fn to_operators(&self) -> PeopleOperators {
        match self {
            Self::Values(values) => PeopleOperators { any: values.clone(), ..PeopleOperators::default() },
            Self::Operators(operators) => operators.clone(),
        }
    }
}

impl PeopleOperators {
    pub fn iter_values(&self) -> impl Iterator<Item = &String> {
        self.any.iter().chain(&self.all).chain(&self.none)
    }

    pub fn has_bound(&self) -> bool {
        self.min.is_some() || self.max.is_some()
    }

    /// Adds a repeated condition on the same column: each list is united, and the narrower bounds apply.
    pub fn merge(&mut self, other: Self) {
        let compare = |left: &Number, right: &Number| {
            f64::total_cmp(&left.as_f64().unwrap_or(0.0), &right.as_f64().unwrap_or(0.0))
        };
        self.min = self.min.take().into_iter().chain(other.min).max_by(compare);
        self.max = self.max.take().into_iter().chain(other.max).min_by(compare);
        self.any.extend(other.any);
        self.all.extend(other.all);
        self.none.extend(other.none);
    }

    /// Returns the condition of `=`, `!=`, `>=` or `<=`, unless a bound is not one number.
    pub fn from_comparison(operator: &str, values: Vec<String>) -> Option<Self> {
        let parse_bound = || match &values[..] {
            [text] => text.parse::<i64>().ok().map(Number::from).or_else(|| Number::from_f64(text.parse().ok()?)),
            _ => None,
        };
        Some(match operator {
            "=" => Self { any: values, ..Self::default() },
            "!=" => Self { none: values, ..Self::default() },
            ">=" => Self { min: Some(parse_bound()?), ..Self::default() },
            "<=" => Self { max: Some(parse_bound()?), ..Self::default() },
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ColumnKind {
    #[default]
    Category,
    Number,
    Terms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TermHierarchy {
    /// That of `ontology_url`.
    Ontology,
    /// A code matches the codes that start with it, as in ICD. Dots are ignored.
    Prefix,
}

/// Declares the queryable columns with one name in all datasets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ColumnRequest {
    #[serde(rename = "type")]
    pub kind: ColumnKind,
    /// For `category`: up to 64. Sheets and queries match them in any letter case.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<Vec<String>>,
    /// For `terms`: an OBO file, as a `file:` or `https:` URL that every node can read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ontology_url: Option<String>,
    /// For `terms` without `ontology_url`: `prefix`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hierarchy: Option<TermHierarchy>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnDocument {
    pub name: String,
    #[serde(rename = "type")]
    pub kind: ColumnKind,
    /// Otherwise it is a category without fixed values.
    pub is_declared: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hierarchy: Option<TermHierarchy>,
    /// Only for an admin.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ontology_url: Option<String>,
    /// The datasets with this queryable column that the caller can query.
    pub dataset_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ColumnList {
    pub columns: Vec<ColumnDocument>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TermDocument {
    pub id: String,
    pub label: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TermList {
    pub terms: Vec<TermDocument>,
}
