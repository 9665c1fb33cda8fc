import type { AddressQuery } from "../address.js";
import { isAdministrator, sendDeviceUpdate } from "../api.js";
import { formatAge, formatTime } from "../format.js";
import { useAction } from "../hooks.js";
import { useListing } from "../listing.js";
import type { Device, DevicePage } from "../replies.js";
import {
  Badge,
  MissingShardsBanner,
  NoticeBanner,
  Pager,
  ReplyState,
  SearchForm,
} from "./controls.js";

const PAGE_SIZE = 50;

const ACTIONS = {
  Retire: {
    effect:
      "Its pins end, so the history that its unsent work needs can be pruned. It can still read and write.",
    confirmation: "Retired",
  },
  Revoke: {
    effect: "It can no longer read. Its uploads go to the inbox and are not applied.",
    confirmation: "Revoked",
  },
  Reinstate: { effect: "It can read and write again.", confirmation: "Reinstated" },
};

type ActionName = keyof typeof ACTIONS;

export function DevicesPage({ query }: { query: AddressQuery }) {
  const { subject: searchedSubject } = query;
  const { data, error, isEmpty, reload, missingShards, startSearch, paging } =
    useListing<DevicePage>("/v1/devices", PAGE_SIZE, ({ devices }) => devices.length, {
      subject: searchedSubject,
    });
  const { runAction, isRunning, notice } = useAction(reload);
  const updateDevice = (subject: string, name: ActionName) => {
    const warning = isEmpty
      ? " No device with exactly this name has ever downloaded; check its spelling and letter case."
      : "";
    if (confirm(`${name} ${subject}? ${ACTIONS[name].effect}${warning}`)) {
      runAction(async () => {
        await sendDeviceUpdate(subject, name.toUpperCase());
        return { text: `${ACTIONS[name].confirmation} ${subject}.${warning}`, isError: isEmpty };
      });
    }
  };
  return (
    <>
      <div class="page-heading">
        <h1>Devices</h1>
        <SearchForm
          labels={{ subject: "Exact device name" }}
          values={query}
          buttonText="Search"
          onSearch={startSearch}
        />
      </div>
      <NoticeBanner notice={notice} />
      <ReplyState data={data} error={error} />
      <MissingShardsBanner shardIds={missingShards} />
      <fieldset class="card" disabled={isRunning}>
        <table>
          <thead>
            <tr>
              <th>Device</th>
              <th>State</th>
              <th>Last recorded sync</th>
              <th>Keeps history since</th>
              <th class="number">Stores</th>
              <th />
            </tr>
          </thead>
          <tbody>
            {data?.devices.map((device) => (
              <DeviceRow key={device.subject} device={device} onAction={updateDevice} />
            ))}
          </tbody>
        </table>
        {isEmpty && (
          <p class="empty">
            No device was found. The search is exact, also in letter case. A device that has never
            downloaded is not listed, but its token can still write.{" "}
            {searchedSubject && isAdministrator() && (
              <button onClick={() => updateDevice(searchedSubject, "Revoke")}>
                Revoke {searchedSubject}
              </button>
            )}
          </p>
        )}
      </fieldset>
      <Pager {...paging} />
    </>
  );
}

function DeviceRow(props: {
  device: Device;
  onAction: (subject: string, name: ActionName) => void;
}) {
  const { subject, revoked, lastSyncTime, stores } = props.device;
  const pinMillis = stores.flatMap(({ pinTime }) => (pinTime === null ? [] : Date.parse(pinTime)));
  const hasPin = stores.some(({ retired }) => !retired);
  const actionNames: ActionName[] = hasPin ? ["Retire"] : [];
  actionNames.push(revoked ? "Reinstate" : "Revoke");
  return (
    <tr>
      <th>{subject}</th>
      <td>
        {revoked ? (
          <Badge tone="bad">revoked</Badge>
        ) : hasPin ? (
          <Badge tone="good">active</Badge>
        ) : (
          <Badge tone="warning">no pin, can write</Badge>
        )}
      </td>
      <TimeCell unixMillis={lastSyncTime === null ? undefined : Date.parse(lastSyncTime)} />
      <TimeCell unixMillis={pinMillis.length === 0 ? undefined : Math.min(...pinMillis)} />
      <td class="number">{stores.length}</td>
      <td class="actions">
        {(isAdministrator() ? actionNames : []).map((name) => (
          <button
            key={name}
            title={ACTIONS[name].effect}
            onClick={() => props.onAction(subject, name)}
          >
            {name}
          </button>
        ))}
      </td>
    </tr>
  );
}

function TimeCell({ unixMillis }: { unixMillis?: number }) {
  return unixMillis === undefined ? (
    <td class="muted">–</td>
  ) : (
    <td>
      {formatTime(unixMillis)} <span class="muted">({formatAge(unixMillis)})</span>
    </td>
  );
}
