late(P, R, T / hour) :- overdue(P, _, R, T).
busy(R, W) :- late(_, R, W).
trouble(R, W) :- busy(R, W), #count { P : late(P, R, W) } >= 20.
#show row(R, W * hour) : trouble(R, W).
