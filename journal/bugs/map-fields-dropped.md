# `insert` dropped the fields of a `Map`

Script: `clients/map_fields_dropped`. Found by a model's testing of the clients area.

## Symptom

From JavaScript, inserting another node's `fields` committed a node without fields.

## Cause

`Object.entries` of a `Map` is empty.

## Fix

`insert` accepts a `Map`.

## Cost

None is expected. It was not measured.

## Test

"inserts the fields of another node" in `device.test.ts`.
