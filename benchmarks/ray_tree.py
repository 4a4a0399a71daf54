"""Task trees on Ray. Styles: blocking (nested ray.get), refs (nested, returns
references, never blocks) and driver (tasks return children, the driver submits them)."""

import os

os.environ.update(
    RAY_USAGE_STATS_ENABLED="0",
    RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0",  # On Linux too: use loopback, do not probe for a route.
    RAY_ACCEL_ENV_VAR_OVERRIDE_ON_ZERO="0",
    RAY_DISABLE_IMPORT_WARNING="1",
)

import argparse
import functools
import queue
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import ray
import ray._private.accelerators
import ray._private.node
import ray._private.utils
from ray.cluster_utils import Cluster

import harness
from workloads import Join, Slot, Task, combine, step

CONFIG = {
    "enable_metrics_collection": False,
    "enable_timeline": False,
    "event_stats": False,
    "task_events_report_interval_ms": 0,
    # By default, lease requests bounce between full nodes and use about three cores.
    "max_pending_lease_requests_per_scheduling_category": 1,
    "worker_lease_timeout_milliseconds": 60_000,
    "idle_worker_killing_time_threshold_ms": 60_000,
    "health_check_period_ms": 250,  # Notice a dead node in about 1 s.
    "health_check_failure_threshold": 4,
}
remote: Any = ray.remote(max_retries=-1, enable_task_events=False)


@remote
def blocking(task: Task) -> int:
    outcome = step(task, os.getppid())
    if isinstance(outcome, int):
        return outcome
    return combine(ray.get([blocking.remote(child) for child in outcome]))


@remote
def refs(task: Task) -> Any:
    outcome = step(task, os.getppid())
    return outcome if isinstance(outcome, int) else join.remote(*map(refs.remote, outcome))


@remote
def join(*values: Any) -> Any:
    """Ray unwraps one level of reference per call, so call again until all are values."""
    return combine(values) if all(isinstance(v, int) for v in values) else join.remote(*values)


@remote
def single(task: Task) -> int | list[Task]:
    return step(task, os.getppid())


def drive(root: Task) -> int:
    top, done = Join(1), queue.SimpleQueue[tuple[Any, Any, Slot]]()
    ready = [(root, (top, 0))]
    while top.missing:
        for task, slot in ready:
            ref = single.remote(task)
            ref.future().add_done_callback(
                lambda future, ref=ref, slot=slot: done.put((future, ref, slot))
            )
        future, _, (parent, index) = done.get()
        ready = parent.accept(index, future.result())
    return top.values[0]


as_remote: Any = functools.cache(remote)


def call(function: Any, *arguments: Any) -> Any:
    """Submits a task whose arguments may be references to the results of others."""
    return as_remote(function).remote(*arguments)


def value_of(reference: Any) -> int:
    return int(ray.get(reference))


class RayGrid:
    def __init__(self, args: argparse.Namespace) -> None:
        # Ray has no switch for either. The API server starts even with include_dashboard=False,
        # and its usage module, like TPU detection, has code that queries cloud metadata addresses.
        setattr(ray._private.node.Node, "start_api_server", lambda *_, **__: None)
        setattr(ray._private.accelerators, "get_all_accelerator_resource_names", set)
        # This import check is not thread-safe, and the nodes start in parallel.
        utils = ray._private.utils
        setattr(
            utils,
            "get_dashboard_dependency_error",
            functools.cache(utils.get_dashboard_dependency_error),
        )
        self.style, self.nodes = args.style, list[int]()
        self.cluster = Cluster(shutdown_at_exit=False)
        # The head is one of the working nodes.
        head = self.start(
            args.cores if args.single_node else 1, _system_config=CONFIG, no_monitor=True
        )
        self.head = [head["gcs_server"], head["raylet"]]
        if args.single_node:
            self.nodes.append(head["raylet"])
        else:
            with ThreadPoolExecutor(args.cores) as pool:
                list(pool.map(lambda _: self.add_node(), range(args.cores - 1)))
        self.cluster.wait_for_nodes()
        ray.init(address=self.cluster.address, log_to_driver=False, logging_level="ERROR")
        ray.get(
            [  # Start every worker process.
                single.options(label_selector={"ray.io/node-id": node["NodeID"]}).remote(
                    Task("binary", 1, 500, 0)
                )
                for node in ray.nodes()
                for _ in range(int(node["Resources"].get("CPU", 0)))
            ]
        )
        self.solve(Task("binary", 16, 5, 0))

    def start(self, cores: int, **extra: Any) -> dict[str, int]:
        sockets = tempfile.mkdtemp()
        node = self.cluster.add_node(
            wait=False,
            num_cpus=cores,
            node_ip_address="127.0.0.1",
            raylet_socket_name=f"{sockets}/r",
            plasma_store_socket_name=f"{sockets}/p",
            include_dashboard=False,
            include_log_monitor=False,
            **extra,
        )
        return {kind: infos[0].process.pid for kind, infos in node.all_processes.items()}

    def add_node(self) -> None:
        self.nodes.append(self.start(1)["raylet"])

    def solve(self, root: Task) -> int:
        if self.style == "driver":
            return drive(root)
        value = (blocking if self.style == "blocking" else refs).remote(root)
        while isinstance(value, ray.ObjectRef):
            value = ray.get(value)
        return int(value)


if __name__ == "__main__":
    parser = harness.options(["blocking", "refs", "driver"])
    parser.add_argument("--single-node", action="store_true", help="one node with all the cores")
    arguments = parser.parse_args()
    harness.main(
        "ray-1x16" if arguments.single_node else "ray-16x1", lambda: RayGrid(arguments), arguments
    )
