"""The host's mappings must follow a program's own, within the host's limit on their number."""

from conftest import PROGRAMS


def start(site, mode, *options):
    site.run("run", "--detach", "--name", "regions", *options, "--", PROGRAMS / "regions", mode)


def last_line(site):
    assert site.wait_for_state("regions", "exited", "parked").get("exit_status") == 0
    return site.run("logs", "regions").stdout.splitlines()[-1]


def test_a_process_with_many_regions_resumes(lone):
    start(lone, "many")
    lone.wait_for_lines("regions", 1)

    lone.run("down")
    lone.run("up")
    lone.run("kill", "--signal", "USR1", "regions")

    assert last_line(lone) == "24000"


def test_closed_slots_of_a_reservation_take_no_mappings(lone):
    start(lone, "slots", "--checkpoint-every", 600)

    process = lone.wait_for("regions", lambda it: it["state"] == "exited" or it["resumes"])

    assert process["resumes"] == 0
    assert last_line(lone) == "40000"


def test_a_parallel_process_reads_what_another_has_added_to_a_shared_file(lone):
    start(lone, "growing", "--parallel=2")

    assert last_line(lone) == "100"
    assert lone.processes()["regions"]["resumes"] == 0
