# A paused node blocked commands for 90 seconds

Script: `field/paused_node_blocks_commands`. Found by a model's testing of the field area.

**How it showed.** `feed` and `history` waited 90 s while node 1 was paused.

**Cause.** `JsonClient` had only its read timeout, which must allow long polls and slow requests.

**Fix.** While a reply is pending, it asks for `/health` every 3 s. It fails over if that gets no answer and
another node answers.

**Cost.** One small request for each 3 s of waiting.

**Test.** `ProcessEnvironmentTest.failsOverFromAPausedNode`.
