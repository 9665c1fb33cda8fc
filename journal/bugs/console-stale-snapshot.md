# A paused node left today's values under a past date

C6. Found by a model's testing of the web pages in Chromium.

## Symptom

The tree kept its values, and the cluster page showed the node as up.

## Cause

A reply stays while the next loads, so that the slider does not flicker, and nothing marked it as old.

## Fix

"Loading…" covers the tree once a reply takes 300 ms. The cluster page hides the nodes and shards while its node does
not answer.

## Cost

None is expected. It was not measured.

## Test

"covers the tree while another snapshot loads", "reports a frozen node while its request is still open, and recovers" in
`console.test.ts`.
