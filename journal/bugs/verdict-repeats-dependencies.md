# A dependent's verdict repeated its other dependencies

- **Found by:** the default `conflict` and `full` seeds, once [a model's review](../checker-review-0.3.0.md) had made the checker read `other_dependencies`. It was not shown on real processes.
- **Cause:** a dependent's verdict begins as a copy of its predecessor's, and its own dependencies were appended. So the list could grow with each dependent. No wrong retry is known.
- **Fix:** it lists the same transactions, each once.
- **Cost:** none.
- **Test:** `DeterministicSimulationTest`, in which two tests fail without it.
- **A second model's testing:** on a real node, each of 200 chained dependents of three refusals listed its two other dependencies once.
