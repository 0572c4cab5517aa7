# An exemption cleared a shorter name

**Found by** a model tester of the clients.

**How it showed.** After `ALI HASANOVA` was exempted, the listed `Ali Hasan` passed.

**Cause.** `expand_exemption` read 11 capitals as a BIC and omitted the key of its first 8, which a payment with that text does not have.

**Fix.** It keeps the keys of that prefix in the policy, unless the payment has them.

**Test.** `exemption_of_a_name_does_not_clear_its_first_8_letters` failed without the fix.

**Cost.** Exempting a BIC of 11 letters no longer clears its 8-letter form or its IBANs; exempt that form. So must a firm whose re-audit finds such text in an identifier field of an earlier release. Exemptions in force change only when they are set again.
