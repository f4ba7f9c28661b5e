"""A program outside this tree finds the installed library, and runs under the installed command."""

import os
import subprocess

import pytest
from conftest import BUILD

PROGRAM = """
#include <perdure/perdure.hpp>
int main() { return perdure::journal("notes").append("hello").value(); }
"""
PROJECT = """
cmake_minimum_required(VERSION 3.25)
project(Hello CXX)
set(CMAKE_CXX_STANDARD 23)
find_package(Perdure 0.1 REQUIRED)
add_executable(hello hello.cc)
target_link_libraries(hello PRIVATE perdure::client)
"""


@pytest.mark.parametrize("recipe", [
    "cmake . && cmake --build .",
    "g++ -std=c++23 -Wall -Wextra -Werror hello.cc $(pkg-config --cflags --libs perdure) -o hello",
], ids=["cmake", "pkg-config"])
def test_a_program_builds_against_the_installed_library(empty_site, tmp_path, recipe):
    prefix, work = tmp_path / "prefix", empty_site.work
    subprocess.run(["cmake", "--install", BUILD, "--prefix", prefix], check=True)
    (work / "hello.cc").write_text(PROGRAM)
    (work / "CMakeLists.txt").write_text(PROJECT)
    paths = {"CMAKE_PREFIX_PATH": str(prefix),
             "PKG_CONFIG_PATH": str(next(prefix.rglob("pkgconfig")))}
    subprocess.run(recipe, shell=True, cwd=work, env={**os.environ, **paths}, check=True)

    done = empty_site.run("run", "./hello", executable=prefix / "bin" / "perdure", check=False)

    assert done.returncode == len("hello"), done.stderr
