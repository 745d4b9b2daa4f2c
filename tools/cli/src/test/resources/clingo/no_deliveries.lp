delivered(R, T / hour) :- scan(_, D, T, _, "delivered", _, _), region(D, R).
window(0 .. horizon / hour).
#show row(R, W * hour) : region(_, R), window(W), not delivered(R, W),
                         (W + 1) * hour - 1 <= through.
