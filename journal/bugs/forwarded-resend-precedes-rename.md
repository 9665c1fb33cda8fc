# Forwarded work that returned before an earlier rename went to the name's former holder

- **Found by:** a model's reading, as what the fix of N7 had left.
- **Symptom:** the office renamed a survivor's `current` and inserted a new one, to which a merge then forwarded a rep's order. After a restore the order returned first, and committed below the old node. The rename then waited, and a person had to move the order.
- **Cause:** nothing told the server where the first commit had gone. Marks could only stop the rename afterwards.
- **Fix:** a claim has the redirects of its first commit. Forwarding by name, and the child that a forwarded `ensure` takes, must reach the claimed node if that is a rival for the name: a live sibling, or a missing node that can replace the holder. Otherwise the work waits with `NODE_ENDED`, and the server retries it once the rename has returned.
- **Failed attempt:** the first fix held the work for any other target. A model's test of it, `order_behind_two_merges_waits`, left an order waiting for good behind a lost second merge, or a lost insert of the container that its `ensure` had adopted. 0.4.0 commits both, and now two further scripts hold that.
- **Rejected by reasoning:**

  | Option | Why not |
  |---|---|
  | Comparing all redirects | An order behind two merges would wait for ever if the second is lost for good, although it has a right target |
  | Sending the work straight to the claimed node | A verdict would report a redirect that no merge has caused, on the word of an unsigned claim |
  | A conflict that a person consents to | The server does not retry those, so the usual case would still need a person |

- **Limits:** a claim has at most 256 redirects. Past that, if the claimed node exists under another parent, and with SDK 0.4.0, the rename waits as before. An SDK before 0.4.0 sends no claim, so its work lands on the former holder and nothing waits.
- **Cost:** about 50 bytes for each redirect, in the resend and in its verdict. If the rename never returns, or new work has given the name to another node, the order must be entered again, like one whose account never returns.
- **Tests:** `ForwardedResendScriptTest.followsAnEarlierChangeOfTheName` and `ensureAdoptsTheChildThatAnEarlierRenameHasGivenItsName`, which failed before; `claims.test.ts`.
