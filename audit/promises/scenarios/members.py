"""Members who are revoked, renew, or join again."""

import time

from audit.promises.machines import CONTACTS, Peer, each, wait_for
from audit.promises.run import Run
from audit.promises.scenarios.crashes import kill_all, leave, replace
from audit.promises.scenarios.finding import working_during
from audit.promises.scenarios.keepers import APART_S, lose_pairs, waiting_job

SPREAD_S = 3  # For a new charter to reach a small grid.


def outsider(run: Run) -> Peer:
    """A new member's peer, which no client uses."""
    peer = run.new_peer()
    peer.join()
    peer.start()
    peer.up = False
    run.gone.append(peer)
    return peer


def revoke(run: Run) -> None:
    """A member is revoked in a quiet grid, and must get none of the work that follows."""
    victim = outsider(run)

    def run_a_job() -> None:
        job = run.job("wide", 100, 200)
        run.submit(job)
        wait_for(lambda: job.end, 30)

    def booked() -> object:
        return victim.get("/v1/machine")[1]["cpu_s_by_researcher"]

    with run.quiet():
        time.sleep(3)
        before = working_during(run, [victim], run_a_job)
        time.sleep(5)
        said = run.operate("revoke", victim.name)
        run.fault("revoke", [victim])
        time.sleep(SPREAD_S)
        books = booked()
        after = working_during(run, [victim], run_a_job)
        met = before and said[0] == 0 and not after and booked() == books
        run.expect("P48", "a revoked member gets no work", met, (before, said, after, books))
    victim.kill()


def revoke_busy(run: Run) -> None:
    """A member is revoked while it works. It may finish what it has, but must get nothing new.

    Its peer counts CPU time by researcher. One researcher's job goes in rounds, so what the member
    has of it is at most one round, unless it holds the root. Another's comes after the revocation.
    """
    round_s = 2 * 24 * 0.05  # With its checks.

    def cpu_s(peer: Peer, researcher: str) -> float:
        return float(peer.get("/v1/machine")[1]["cpu_s_by_researcher"].get(researcher, 0))

    def gain_s(peer: Peer) -> float:
        return round(cpu_s(peer, early) - before[peer], 1)

    with run.quiet():
        early, late = "early", "late"
        for name in (early, late):
            run.invite(name)
            run.join(name, name)
        rounds = run.save("waves", 5000, 50, client="cli", member=early)
        victim = outsider(run)
        worked = wait_for(lambda: cpu_s(victim, early) > 1, 30)
        parts = run.any_peer().get(f"/v1/jobs/{rounds.id}")[1].get("parts", [])
        has_root = any(part["holder"] and part["holder"]["owner"] == victim.name for part in parts)
        said = run.operate("revoke", victim.name)
        run.fault("revoke", [victim])
        time.sleep(SPREAD_S)
        before = {peer: cpu_s(peer, early) for peer in [victim, *run.live()]}
        fresh = run.save("wide", 200, 100, client="cli", member=late)
        wait_for(lambda: gain_s(run.any_peer()) > 2 * round_s, 90)
        more = {peer.name: gain_s(peer) for peer in before}
        grew = more.pop(victim.name)
        if not worked or said[0] or sorted(more.values())[len(more) // 2] <= round_s:
            raise RuntimeError(f"the revocation shows nothing: {worked} {said} {more}")
        if has_root:
            run.note("the revoked member held the root, so only the new job tells")
        else:
            run.expect("P48", "a revoked member gets no new round", grew <= round_s, (grew, more))
        taken = cpu_s(victim, late)
        run.expect("P48", "a revoked member gets no task of a new job", not taken, taken)
        run.expect("P48", "a revoked member gets no seat", not victim.has_record(fresh.id), "")
        run.abandon([rounds])
        run.expect_ends("P1", "a job ends beside a revoked member", [fresh], 60)
    victim.kill()


def revoke_researcher(run: Run) -> None:
    """A job that no peer may run any more must not stay `running`. Others' jobs go on."""
    with run.paused():
        signer = outsider(run)
        key = signer.get("/v1/machine")[1]["key"]
        run.invite("carol")
        run.join("carol", "carol")
        words = ["--detach", f"{run.folder}/Probe.java", "--", "wide", "1", "100000", "500"]
        ids = [
            run.command(signer, who, "submit", *words)[1]["id"] for who in ("carol", signer.name)
        ]
        bystander = run.save("tree", 10, 50)
        for name in ("carol", key):
            said = run.operate("revoke", name)
            run.expect("P48", "the operator can revoke", said[0] == 0, said)
        run.fault("revoke a researcher, and a machine", [signer])
    for job_id, whose in zip(ids, ("member", "machine"), strict=True):
        said = run.any_peer().get(f"/v1/jobs/{job_id}/result?wait=30")
        met = said[1].get("state") in ("failed", "cancelled")
        run.expect("P48", f"the job of a revoked {whose} is removed", met, said)
    run.expect_ends("P1", "a job outlives others' revocation", [bystander], 30)
    signer.kill()


def remote_renewal(run: Run) -> None:
    """Only the operator renews, under a saved job. One peer is off until after its old date."""
    with run.paused():
        peers, life_s, t0 = run.live(), 10 * len(run.live()), run.now()
        each(peers, lambda peer: peer.kill())
        for peer in peers:
            run.invite(peer.name, f"{life_s}s")
        expiry = run.now() + life_s
        each(peers, Peer.join)
        each(peers, run.restart)
        wait_for(run.is_whole, 30)
        job, _ = waiting_job(run)
        absent, left_out = run.pick(2)
        absent.kill()
        words = [f"--dir={run.folder}/cooperative", "--valid=400d", "--over=10s"]
        names = [peer.name for peer in peers if peer is not left_out]
        said = run.command(run.any_peer(), "ada", "renew", *words, *names)
        if said[0] or run.now() > t0 + life_s - 20:
            raise RuntimeError(f"the renewals failed or came too late: {said}")
        time.sleep(expiry + 5 - run.now())
        reply = left_out.get("/v1/jobs", run.code_of(job) | dict(args=["tree", 1, 1, 1]))
        run.expect("P70", "a member who was left out expires", reply[0] != 201, reply)
        left_out.kill()
        run.restart(absent)
        run.expect("P70", "all the others stay members", wait_for(run.is_whole, 90), absent.name)
    jobs = [job, run.save("tree", 14, 40, absent)]
    run.expect_ends("P70", "jobs end across a renewal", jobs, 45)
    run.invite(left_out.name)
    replace([left_out])


def renewal(run: Run) -> None:
    """All members renew in good time, under a saved job. Then two pairs of its keepers go."""

    def renew(peers: list[Peer]) -> None:
        """All at once, since a hand-over in between would renew the seats too."""
        each(peers, Peer.join)
        kill_all(run)
        each(peers, run.restart)
        wait_for(run.is_whole, 30)

    with run.paused():
        peers, life_s = run.live(), 7 * len(run.live())
        t0 = run.now()
        for name in [peer.name for peer in peers] + run.researchers:
            run.invite(name, f"{life_s}s")
        expiry = run.now() + life_s
        each(run.researchers, lambda name: run.join(name, name))
        renew(peers)
        job, keepers = waiting_job(run)
        for name in [peer.name for peer in peers] + run.researchers:
            run.invite(name)
        each(run.researchers, lambda name: run.join(name, name))
        renew(peers)
        if run.now() > t0 + life_s:
            raise RuntimeError("the renewals came too late")
        time.sleep(expiry + 5 - run.now())
        lose_pairs(run, keepers[:4])
    run.expect_ends("P2", "a job outlives two pairs of keepers who had renewed", [job], 45)
    replace(keepers[:4])
    run.hold(APART_S)


def new_contacts(run: Run) -> None:
    """All first contacts leave, and join again with new keys, so they know only each other."""
    with run.quiet():
        contacts = run.peers[:CONTACTS]
        run.fault("leave", contacts)
        for peer in contacts:
            leave(run, peer)
        run.hold(APART_S)
        replace(contacts)
        t0 = run.now()
        whole = wait_for(run.is_whole, 60)
        what = "the grid finds its new first contacts, in 60 s"
        run.expect("P11", what, whole, f"{run.now() - t0:.0f} s")
