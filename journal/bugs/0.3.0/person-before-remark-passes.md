# A listed person with a birth date or an address passed

**Found by** a model tester of the fixes to the input files.

**How it showed.** `Bosch, Juan Carlos, DOB 02 Jan 1970` in a plain list matched nobody. Release 0.2.0 matched the person.

**Cause.** The name before a remark ended at the first comma, and nothing listed the family name with the given names.

**Fix.** `find_inverted_name` lists `Family, Given` up to the remark, for unknown given names and family names of several words too.

**Tests.** `person_with_the_family_name_first_is_listed_before_any_remark` failed without the fix. The script passes with the fix.

**Cost.** More keys: `Stilt, Bandar Abbas, Iran` also gets those of `Stilt, Bandar Abbas`.

`Al Plover, Qusai` had [another cause](person-variants-missing.md).
