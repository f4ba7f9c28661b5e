# The planner rounded distances in degrees to nothing

**Symptom.** Forty stops in one city, in degrees as a geocoder gives them, got a van each, and the plan passed as good.

**Cause.** `EUC_2D` rounds each distance to a whole number, so every leg was 0 and every plan cost the same.

**Fix.** Fractional points are refused if the median distance from their median point is under 5. Whole numbers are not:
small grids are written that way on purpose. Guessing that a file means degrees, and measuring on a sphere, was rejected,
since the file says `EUC_2D` and nothing says which coordinate is the latitude.

**Later.** An outside tester gave stops in three cities that are far apart, and got 15 vans for 3. Fractional points are now refused too if they lie in fewer than half as many unit squares
(`test_stops_in_degrees_in_cities_far_apart_are_refused`).

**Limit.** Stops of which most are over a degree apart pass, and are planned as on a plane, as their file asks.

**Test.** `test_points_whose_distances_rounding_would_erase_are_refused`.
