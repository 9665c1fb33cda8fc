# Work that had waited since 0.2.0 committed on top of its successor

- **Found by:** a model, testing upgrades. Script `upgrade/waiting_work_of_0_2_reordered`.
- **How it showed:** an order waited after a restore by 0.2.0. After the upgrade, its retry applied `add -1` on top of a later `max 40`, which gave 39 without a report.
- **Cause:** the resends that 0.2.0 committed have no stamp, so the retry found no successor.
- **Fix:** if the waiting verdict has neither a stamp nor a receipt, each write above the cut that has no stamp counts as a successor.
- **Cost:** such work also needs consent behind new work that does not commute with it, because the two look the same.
- **Test:** `GuardsTest.unstampedWriteIsASuccessorOnlyIfTheOrderIsUnknown`. Only the script has a real verdict of 0.2.0.
