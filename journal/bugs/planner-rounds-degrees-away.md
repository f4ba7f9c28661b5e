# The planner rounded distances in degrees to nothing

**Symptom.** Forty stops in one city, in degrees as a geocoder gives them, got a van each, and the plan passed as good.

**Cause.** `EUC_2D` rounds each distance to a whole number, so every leg was 0 and every plan cost the same.

**Fix.** Fractional points are refused if the median distance from their median point is under 5. Whole numbers are not:
small grids are written that way on purpose. Guessing that a file means degrees, and measuring on a sphere, was rejected,
since the file says `EUC_2D` and nothing says which coordinate is the latitude.

**Limit.** Stops that are spread over more than about ten degrees pass, and are planned as on a plane.

**Test.** `test_points_whose_distances_rounding_would_erase_are_refused`.
