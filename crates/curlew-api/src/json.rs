//! The parsing of JSON in which an array of values is no struct.

pub use curlew_rules::ObjectsOnly;
use serde::Deserialize;

/// Like [`serde_json::from_str`], with [`ObjectsOnly`].
pub fn from_str<'de, T: Deserialize<'de>>(text: &'de str) -> serde_json::Result<T> {
    let mut source = serde_json::Deserializer::from_str(text);
    let value = T::deserialize(ObjectsOnly(&mut source))?;
    source.end().map(|()| value)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Point {
        x: u8,
    }

    #[derive(Debug, PartialEq, Deserialize)]
    struct Wrapper(Point);

    #[derive(Debug, PartialEq, Deserialize)]
    enum Shape {
        Newtype(Point),
        Tuple(Point, f32),
        Fields { x: u8 },
    }

    type Document = (Vec<Point>, Option<Point>, Wrapper, [Shape; 3], Value);

    #[test]
    fn array_is_no_struct_at_any_depth() {
        let point = json!({"x": 1});
        let shapes = json!([{"Newtype": point}, {"Tuple": [point, 0.5]}, {"Fields": point}]);
        let document = json!([[point], point, point, shapes, [1, null, "a", {"b": [-2]}]]);
        let expected = Document::deserialize(&document).unwrap();
        assert_eq!(from_str::<Document>(&document.to_string()).unwrap(), expected);
        for pointer in ["/0/0", "/1", "/2", "/3/0/Newtype", "/3/1/Tuple/0", "/3/2/Fields"] {
            let mut altered = document.clone();
            *altered.pointer_mut(pointer).unwrap() = json!([1]);
            let text = altered.to_string();
            assert_eq!(serde_json::from_str::<Document>(&text).unwrap(), expected, "{pointer}");
            let error = from_str::<Document>(&text).unwrap_err().to_string();
            assert!(error.contains("expected an object"), "{pointer}: {error}");
        }
    }
}
