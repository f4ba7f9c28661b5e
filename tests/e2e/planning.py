"""A job for test_real_programs.py: threads, asyncio, subprocess, multiprocessing and numpy."""

import asyncio
import hashlib
import multiprocessing
import threading

import numpy

ROUNDS = 24


def shortest_paths(seed):
    distances = numpy.random.default_rng(seed).integers(1, 1000, (260, 260))
    for via in range(len(distances)):
        distances = numpy.minimum(distances, distances[:, via, None] + distances[via])
    return int(distances.sum())


def in_threads(seeds):
    totals = {}

    def work(seed):
        totals[seed] = shortest_paths(seed)

    threads = [threading.Thread(target=work, args=[seed]) for seed in seeds]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return [totals[seed] for seed in seeds]


async def sort_in_a_child(numbers):
    child = await asyncio.create_subprocess_exec(
        "sort", "-n", stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE)
    output, _ = await child.communicate("\n".join(map(str, numbers)).encode())
    return output


async def plan(number, pool):
    totals = in_threads([number * 3 + step for step in range(3)])
    totals.append(pool.apply(shortest_paths, [1000 + number]))
    ordered, _ = await asyncio.gather(sort_in_a_child(totals), asyncio.sleep(0.01))
    return hashlib.sha256(ordered).hexdigest()


if __name__ == "__main__":
    with multiprocessing.Pool(2) as workers:
        for round_number in range(ROUNDS):
            print(round_number, asyncio.run(plan(round_number, workers)), flush=True)
