# The API read a JSON array of values as a payment

Serde's derived code reads a struct from a sequence too, and `deny_unknown_fields` does not affect that. It applied to statements,
advices and their certificates as well. A check of an element's first byte would miss nested objects, and an attribute for each type
would miss the next type. `ObjectsOnly` therefore wraps the deserializer, in the one function that parses request bodies.

The first version missed certificates: their type buffers its document to read `version`, and parsed that copy without the wrapper.
