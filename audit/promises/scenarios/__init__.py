"""The scenarios. Each leaves the grid healed."""

from collections.abc import Callable

from audit.promises.run import Run
from audit.promises.scenarios.bad_disks import (
    failed_reads,
    hung_gateway,
    unwritable,
    unwritable_at_work,
)
from audit.promises.scenarios.clients import flood, manners, queued_retry, steady
from audit.promises.scenarios.clocks import clocks, wrong_date
from audit.promises.scenarios.crashes import (
    attrition,
    blackout,
    curfew,
    farewell,
    late_night,
    lids,
    night,
    setback,
    shutdown,
    sleepers,
    stranded,
    stranded_at_work,
    strike,
    workers,
)
from audit.promises.scenarios.disks import (
    amnesia,
    cramped,
    damage,
    full_disks,
    full_restart,
    large,
    no_room,
    old_disks,
    rot,
)
from audit.promises.scenarios.finding import calm, long_idle, needle, wake
from audit.promises.scenarios.inputs import (
    broken_uploads,
    failing_holders,
    full_shares,
    input_heirs,
    input_strike,
    lying_holders,
)
from audit.promises.scenarios.keepers import (
    backlog,
    crowded,
    desertion,
    emptied_cancel,
    exodus,
    faded_cancel,
    forgetful,
    last_five,
    leave_and_crash,
    restored_cancel,
    second_leave,
    slow_desertion,
    slow_leave,
)
from audit.promises.scenarios.liars import stubborn
from audit.promises.scenarios.limits import (
    bulk,
    deepest,
    graphs,
    long_shared,
    slow_links,
    true_bounds,
    widest,
)
from audit.promises.scenarios.members import (
    new_contacts,
    remote_renewal,
    renewal,
    revoke,
    revoke_busy,
    revoke_researcher,
)
from audit.promises.scenarios.memory import all_restored
from audit.promises.scenarios.neighbours import comb, glutton, heavy, overflow, rivals, snoop
from audit.promises.scenarios.networks import (
    bridge,
    flapping,
    lossy,
    one_way,
    roam,
    sieve,
    split,
    stale_address,
    star,
    three_way,
    torn,
)
from audit.promises.scenarios.operator import stops
from audit.promises.scenarios.reuse import added_rows, pipelines
from audit.promises.scenarios.room import cached_inputs, evictions, locked, overfill, roomless

Scenarios = list[Callable[[Run], None]]

DEFAULT: Scenarios = [calm, manners, strike, sleepers, workers, old_disks, split, torn, one_way]
DEFAULT += [three_way, lossy, roam, full_disks, damage, farewell, blackout, attrition]
DEFAULT += [input_strike, broken_uploads, failing_holders, full_shares]
EXTRA: Scenarios = [long_idle, needle, wake, lids, flapping, bridge, star, sieve, stale_address]
EXTRA += [clocks, wrong_date, full_restart, large, setback, stranded, flood, night, late_night]
EXTRA += [curfew, rot, cramped, no_room, shutdown, amnesia, queued_retry, stubborn]
EXTRA += [backlog, crowded, exodus, desertion, slow_leave, slow_desertion, last_five, forgetful]
EXTRA += [
    leave_and_crash,
    second_leave,
    emptied_cancel,
    restored_cancel,
    faded_cancel,
    all_restored,
]
EXTRA += [evictions, cached_inputs, overfill, locked, roomless]
EXTRA += [unwritable, unwritable_at_work, hung_gateway, failed_reads, stranded_at_work]
EXTRA += [revoke, revoke_busy, revoke_researcher, renewal, remote_renewal, new_contacts]
EXTRA += [snoop, overflow, glutton, comb, rivals, heavy]
EXTRA += [deepest, widest, graphs, bulk, slow_links, long_shared, true_bounds]
EXTRA += [lying_holders, input_heirs, steady, stops, pipelines, added_rows]
SCENARIOS = {scenario.__name__: scenario for scenario in DEFAULT + EXTRA}
