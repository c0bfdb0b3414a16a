SELECT 1, 2147483648, -2147483648, 1.50, 'text', true, NULL;
SELECT 2147483647 + 1;
-- parameters: 41 | NULL
SELECT $1::int + 1, $2::text;
