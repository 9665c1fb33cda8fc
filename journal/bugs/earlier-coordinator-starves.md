# A coordinator of 0.4.0 starves on a busy key

- **Found by:** a model that tested the [fair locks](../fair-locks.md) on real processes of both releases.
- **How it shows:** on a key whose orders take turns, two upgraded coordinators decided 234 and 239 orders in 30 s, and one of 0.4.0 none. Its orders stay pending until it is upgraded.
- **Cause,** by reading: its prepares have no priority, so each is the youngest, and they wait only 1 s.
- **Open:** no fix has been tried. Upgraded coordinators could behave as 0.4.0 does until the upgrade is final. CI builds no earlier release, so it has no test.
