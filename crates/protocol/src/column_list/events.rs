//! Encodes a list of events. Columns lack the details, so a sparse list of those follows them.
//! For `#[serde(with)]`.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::COLUMN_LENGTH_MIN;
use crate::{DetailList, Event};

#[derive(Serialize)]
struct BorrowedEvents<'a>(#[serde(with = "super")] &'a [Event], DetailList);

#[derive(Deserialize)]
struct OwnedEvents(#[serde(with = "super")] Vec<Event>, DetailList);

pub fn serialize<S: Serializer>(events: &[Event], serializer: S) -> Result<S::Ok, S::Error> {
    let column_events = if events.len() < COLUMN_LENGTH_MIN { &[] } else { events };
    let details = column_events.iter().map(|event| &event.details).collect();
    BorrowedEvents(events, details).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Event>, D::Error> {
    let OwnedEvents(mut events, details) = OwnedEvents::deserialize(deserializer)?;
    if !details.is_valid_for(events.len()) {
        return Err(D::Error::custom(format!("the details do not fit {} events", events.len())));
    }
    for &(index, details) in details.as_slice() {
        events[index].details = details;
    }
    Ok(events)
}
