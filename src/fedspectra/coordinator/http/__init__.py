"""The HTTPS server, on aiohttp, and the requests and responses that the API's handlers see."""
