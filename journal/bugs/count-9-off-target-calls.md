# Off-target carriers were miscounted

**Found by** the tester of known limits, and by the tester who compared answers with a model of the documents.

**Symptom and cause.** A call had eight bits for the profiles of its files, and later profiles shared the last, so an off-target call of a ninth panel
could count as on target. Only carriers set a bit, so an on-target `0/0` did not keep a person in the frequency.

**Fix.** A call of the eighth or a later profile names it in a [fact](count-8-symbolic-dosages.md). Every call sets its bit, and a reference block
counts too. Calling a carrier on target wherever any of their files covers was simpler, but is another rule than the documented one.

**Cost.** Reference calls of a person's second profile take up to nine more bytes for each class.

**Tests.** `test_off_target_calls_of_twelve_panels` and `test_carrier_with_a_call_on_target_is_in_the_frequency`.
