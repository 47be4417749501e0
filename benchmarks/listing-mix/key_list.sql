\set buyer_1 random(0, 14999)
\set buyer_2 random(0, 14999)
\set buyer_3 random(0, 14999)
\set buyer_4 random(0, 14999)
\set buyer_5 random(0, 14999)
\set buyer_6 random(0, 14999)
\set buyer_7 random(0, 14999)
\set buyer_8 random(0, 14999)
SELECT count(*) FROM orders WHERE buyer_id IN (:buyer_1, :buyer_2, :buyer_3, :buyer_4, :buyer_5, :buyer_6, :buyer_7, :buyer_8);
