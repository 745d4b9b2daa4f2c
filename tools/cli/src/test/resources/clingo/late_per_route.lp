late(P, R, T / hour) :- overdue(P, D, R, T), route_stop(R, D).
busy(R, W) :- late(_, R, W), (W + 1) * hour - 1 <= through.
parcels(R, W, N) :- busy(R, W), N = #count { P : late(P, R, W) }.
#show row(R, W * hour, N) : parcels(R, W, N).
